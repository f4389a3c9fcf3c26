# A change of rank delayed the reminder of an endorsement

**Symptom.** `a_restarted_proposer_resumes_its_endorsed_round` passed on 12 of 24 radio streams. The others took up to 24 s, against a limit of 17 s.

**Cause.** After the second proposer restarted, the dead first proposer seemed reachable for 6 to 7 s. The rank of every waiting proposer rose and fell again, and each change restarted its probe interval of 7.4 s for each rank.
If the proposer of rank 1 had missed the endorsement, the reminder came from rank 2 after 22 s.

**Fix.** While an endorsement is pending, the probe interval counts from the latest progress. A change of rank only delays the probe until one minimum timeout after it. The turns still count from the change. The test passes on 23 of 24 streams.

**Wrong guess.** Ignoring the start of the waiting proposer's own plan changed the result of no stream.
