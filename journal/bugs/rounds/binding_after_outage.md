# Site members that had missed the binding round never got its answer

Found by a model tester on the release binary of 4e73ac9. Three members were off across the end of the window. Their binding waits timed out for the rest of the cycle.

## Cause

They were first in line for their own fetches, and stayed silent about a round that they lacked. So did members that held the decision without its conclusions, and those of a site that could not sign.

## Fix

Each of these replies `Unable`, so the next member is asked at once. The signers then fetch the round from that member. Conclusions are also sought at the other proposers and sites.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/binding_answers.rs`: `site_members_that_have_missed_the_binding_round_get_its_answer` failed without the fix. `a_site_that_cannot_sign_passes_a_fetch_on` was changed after its run without it. The script passes on running agents.

## Cost

One signed refusal for each member that is passed over.
