# A summarizing member passed on a delta that it had not verified

**Found by** a model that read the code of early batches.

**Cause.** A batch's certificate does not cover its delta. A member that already held the table skipped the delta, kept it, and sent it to its signers with the next offer.
By reading, a neighboring signer without that table would take the honest member for the origin of a garbled item, and fail their link for several cycles. A corrupt storing leader can arrange both conditions.

**Fix.** A member passes on only a delta that yields the certified table. Otherwise its signers fetch the batch. `a_summarizing_member_passes_on_no_wrong_delta_of_a_table_that_it_holds` fails without the fix.
