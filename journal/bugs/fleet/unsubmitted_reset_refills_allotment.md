# A reset that was never submitted refilled the allotments

Found by a model tester on running agents (`unsubmitted_reset_refills_allotment`). The operator planned with `--set balance.state_version=1` by mistake, and then without it. The second plan reported "state: continues from manifest 2", and every usage returned to 0.

**Cause.** A series is identified by the manifest that began it. The second plan inherited that version from the first, which had never run, so the migration found no series and took the initial values.

**Fix.** A stage's history also has the version in which its state first began. While its `state_version` is below the highest so far, it continues any series from that version on. So the same manifest is right whether or not the reset has run.
The highest `state_version` stays recorded, so repeating the setting later resets nothing again.

**Test.** `a_reset_takes_effect_only_if_a_plan_that_has_it_runs`.

**Cost.** A plan that corrects something else before an intended reset has run must repeat the setting, as the guide has always asked.
