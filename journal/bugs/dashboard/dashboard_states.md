# Ten states of the dashboard that the agents or the export contradicted

A model tester found them in a browser. The tests are in `crates/nexmoor/tests/cluster/dashboard_states.rs`, and `browser-test/states.test.js` of the dashboard checks the page's texts in Chromium.

| state | cause | fix |
| --- | --- | --- |
| The first cycle's water under an earlier date | The page and the server clamped the time. | They do not. |
| All devices "held back" after a failed extra round or a failed later stage | Any partial answer counted. | A device whose water is released is not held back, and the sentence names the stage. |
| A cycle turned late when a dead device returned | Only devices that were stopped at the viewed time were excused. | An outage before a device's result excuses it for good. |
| The wrong device was stale in a test cluster | A history has only the scenario's submissions. | The cluster's page asks each agent for its input's age. |
| `cluster up --set period=30s` ran with 300 s | The generator overwrote the setting. | It takes it. |
| A returned device was "absent" and its water unknown | A history omits a binding answer that follows a later round. | The cluster's page asks each agent for it. A replay still says "delivery unknown". |
| "Final" for a device that died after it reported | See [K-B14](../ledger/K-B14.md). | The page says what the figure shows. |
| 3,851 of 3,868 cycles late in a ledger of 8 minutes | The time before the mesh's first round counted. | It does not. |
| "Computing" forever after the loss of the quorum | A cycle of 20 s ended before the deadline of 30 s. | A previous cycle without a round is a fault. |
| False advice, and a running cycle's partial total | The round that confirms the boots was shown, and pending devices summed as 0. | Neither happens. |

The same review found that a replay counted water that arrived after its cycle, and that a ledger's overdue cycle was "on time". Both are corrected.

## Cost

A test cluster's page makes two local requests to each agent for each poll. The snapshot has the new state `no_value`.

## An intermittent test

`a_test_cluster_shows_the_binding_answer_that_a_device_got_after_a_later_round` failed in 1 of 5 runs: the page had the returned device's water, and still advised checking its power. By reading, the water comes from a poll of the binding round,
and the advice from the latest round's answers in the history, which can arrive later. The test read the advice once, directly after the water. It now waits for the same condition, as for its other ones. No second reader has checked that change.
A first guess, a similar remedy for an unresponsive neighbor, was wrong: a test cluster's page lists no such problems.

A second model noticed that `a_test_cluster_shows_the_binding_answer_that_a_device_got_after_a_later_round` had been changed to wait. That hid a moment in which a device had its water beside the advice to check its power.
A test cluster knows which agents run, so it no longer gives that advice, and the test asserts at once again.
