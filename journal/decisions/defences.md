# Does each defence have a test that can fail?

> Describes deleted code: the defenses of the two earlier protocols. Successor: [protocol-review.md](protocol-review.md).

## The replicated protocol

Each fault below once gave a wrong result with default settings. Its test is in `tests/simulation/resilience`. One build of the core held every
removal behind an environment variable, and each test ran with its own removal alone.

| fault | removed from the core | test | fails |
| --- | --- | --- | --- |
| An absent device returns, and its round settles again. | A new result has a new round number. | `a_returning_device_does_not_change_a_settled_round` | yes |
| A device signs two records, 1 and 50. | An entry's digest covers its content. | `two_records_of_one_device_give_one_result` | **no** |
| Valves act on a round for late inputs. | `UsedCycles` | `late_inputs_do_not_change_the_binding_shares` | yes |
| An isolated device acknowledges. | The acknowledgment waits for a receipt. | `an_isolated_device_does_not_acknowledge_an_input` | yes |
| A minority acknowledges a quota. | The acknowledgment waits for an attestation. | `a_minority_does_not_acknowledge_a_parameter` | yes |
| A wipe follows two quick inputs. | The acknowledgment waits for a receipt. | `a_wipe_at_the_acknowledgment_of_the_second_of_two_quick_inputs_keeps_it` | yes |
| An old disk meets a clock set back. | A restarted device reads its input back. | `an_acknowledged_input_survives_every_kind_of_disk_and_clock` | **no**, since the replicas keep the input. An assertion on the device's own copy was added afterwards, and has not run with the removal. |
| A device and both neighbors are wiped. | the same | `an_input_survives_a_wipe_of_its_device_and_of_both_neighbors` | yes |
| A wiped device settles on an input that the round did not count. | A device evaluates the input that the round read. | `a_wiped_and_isolated_device_settles_only_on_the_input_that_the_round_counted` | yes |
| An old disk and a partition lead back to an earlier round. | A restart needs an attestation and a receipt. | `a_device_on_an_old_disk_does_not_settle_the_earlier_round_of_a_minority` | yes |
| The eleventh input of a period goes unused. | Rounds for late inputs have no budget. | `each_of_many_inputs_in_one_period_is_used_in_time` | yes |
| Three devices outside a committee sign for it. | Only members' signatures count. | `colluding_devices_outside_a_committee_cannot_certify_a_mean` | yes |

Two further tests fail without their defences: `members_with_empty_disks_do_not_complete_a_quorum` without abstention, and
`new_replicas_do_not_read_an_entry_that_the_old_ones_may_have_replaced` if a replacement term begins with the round that decides it.

The test of two records survives its removal. The likely cause is that replicas pass both records to one leader, which spreads the same one to all.

The sections below describe the protocol of release 0.1.0. The tests of its removed mechanisms are gone.

## Problem

The defences overlap. A biased record is caught by its checksum, by its neighbors' accusations and by the known-answer test, so a
scenario test can stay green after one of them is deleted.

## Method

A scratch copy got one switch for each defence, read from an environment variable, so one build served all 22 runs. Each run turned
off one defence and ran `defences::` and the existing tests nearest to it. With no switch set, they pass. The whole
suite was not run for each switch, so the table names a test that fails, not every one.

## Result

"New" tests are in `crates/nexmoor-testbed/tests/simulation/defences/`.

| defence turned off | failing test | new |
| --- | --- | --- |
| the checksum of a stored input | `excludes_a_subtle_bias`; `an_input_that_changed_after_it_was_stored_is_invalid` | the second |
| verification of device signatures | `a_signature_is_bound_to_its_signer_round_and_content`, and 2 more | yes |
| certificate threshold, 2 in place of 3 | `a_certificate_needs_three_distinct_signers` | yes |
| distinct signers | the same | yes |
| two signers with a common neighbor | `a_certificate_needs_two_signers_with_a_common_neighbor` | yes |
| two accusers, 1 in place of 2 | `tolerates_false_accusations` | no |
| verification of a round proof | `a_hello_cannot_advance_a_restarted_device_without_a_round_proof`, and 3 more | yes |
| a hello's round counts only one beyond its proof | the same test | yes |
| the records digest at the root | `the_root_refuses_a_sweep_on_other_records_than_the_census` | yes |
| the hash tree inside a signed detail | `a_detail_must_be_in_the_hash_tree_of_its_certificate` | yes |
| only details that the root names are used | `a_certified_detail_that_the_root_does_not_name_is_not_used` | yes |
| the certificate covers whether a root's detail is inline | `a_relay_cannot_replace_the_inline_detail_of_a_root_with_its_digest` | yes |
| a device does not acknowledge its own parameter offer | `an_offer_that_a_relay_returns_does_not_count_its_requester_as_a_holder` | yes |
| the checksum of a copy from an earlier manifest | `a_garbled_copy_is_not_restored_as_one_from_an_earlier_manifest` | yes |
| Jacobi's residual check | `a_stiff_system_does_not_settle_early`, and 8 more | no |
| Jacobi's plausibility bounds | `a_corrupt_host_fails_the_check_and_is_replaced` | no |
| catching up before signing | `a_restarted_device_waits_for_a_neighbor_before_it_signs_or_answers` | yes |
| recovery of an input from a neighbor | the same | yes |
| witnesses refuse an older input | `witnesses_refuse_an_input_older_than_the_one_of_the_previous_round` | yes |
| quorum | `no_side_of_a_partition_settles_without_a_quorum` | yes |
| absence timeout | `a_missing_device_is_waited_for_until_the_absence_timeout` | yes |
| weak-node labels | `a_weak_device_is_labeled_by_the_policy` | yes |
| version order of iteration values | `tolerates_replay`, `tolerates_a_short_replay` | no |
| version order at a subscriber | `random_faults_and_replaying_relays_never_take_a_subscriber_back`, and 2 more | no |
| the link's replay window | `replayed_frames_cause_no_event_and_few_replies` | no |

## What was learned

- The firmware modes that attack hosts all passed with the detail lookup by digest replaced by a lookup by zone. No mode produces two
  certified details for one zone, so the new test signs one with the witnesses' keys. The records digest needed the same.
- The rows on inline details, parameter offers and earlier copies came from reading the code, and their tests failed before the defences existed. A root
  and its copy with only the detail's digest had the same certificate, so one relay could keep the devices behind it `in_progress` for the
  round: 2 of 48 on a grid. No firmware mode found it, since they alter numbers and never swap two encodings of one signed value.
- With the plausibility bounds off, those modes also passed. Only the processor's own test notices, which fits their role: they serve speed.
- The subscriber's order check survived at first. It is made twice, before the acknowledgment and at delivery, and the switch had
  removed only the second.
