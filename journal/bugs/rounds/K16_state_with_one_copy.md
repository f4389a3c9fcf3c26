# A write was confirmed with one copy (K16)

**Found by** a model's review of the journal, which had [admitted it](../upgrades/slot_log_returns_older_state.md#what-is-left).

**How it showed.** The write to the second slot file fails and changes nothing, as with a failed `open`. The agent replies 202, grants a claim or votes. The first file is then lost whole, and the next start reads the previous state from the second, with only a warning.

**Cause.** `write_state` ignored the failure of the second copy. A start cannot tell the result from a torn write, after which the older slot is right.

**Fix.** A write succeeds only after both slots. The first slot keeps the new state, since the failure may have torn the second, so a submission in that write gets 503 `write_uncertain`. My first version kept that reply until a write had succeeded, which turned the 507 of later submissions into a 503, and made `a_full_disk_refuses_submissions_until_it_has_space` fail under load. The reply now follows the write that held the submission. The filler that marked such a state as durable is gone.

| rejected option | why |
| --- | --- |
| Remove the outdated file. | The loss is then noticed, but the confirmed write is still lost. |
| Erase the first slot, and reply 507. | If the second slot is torn, that erases the only state. |

**Cost.** One more write fails. The next write began with the failing slot, and failed already. The format is unchanged.

**Test.** `a_write_succeeds_only_if_it_survives_the_loss_of_either_slot` in `storage/tests.rs`. It replaces `bad_blocks_after_a_failed_second_copy_never_give_the_previous_state`, which expected that success.
`a_slot_whose_write_has_failed_is_overwritten_first` expected it too, and now expects the error.
