# Open: neighbor iterations miss the deadline

First measured on code that has been deleted: 47 to 107 s for `admm`, and 100 to 180 s for `power_method`.

**Traced** by a model on b722bf3, with the workflows of `examples/measure_iterations.py` on the `calm` meshes of 100 devices and seeds 1 to 3:

| processor | 150 kbit/s | phases | `unlimited` radio |
| --- | --- | --- | --- |
| `admm` | 52, 48, 55 s | 8, 6, 8 | 28, 29, 30 s |
| `power_method` | `not_converged`, 128, 121 s | 23, 12, 12 | 57, 60, 56 s |

**Wait or airtime?** Mostly the airtime and latency of the iterates. On the first mesh, a device sends about 2,600 of them for `admm`, and no commit or request for a conclusion is repeated. The trace also shows two bugs.

**A silent refusal restarted the iteration (fixed).** In the run that did not converge, the second proposer also drove the phases. It asked for a conclusion 0.06 s after the first proposer had sent that conclusion to its own root.
A member ignored the request for a phase that it had concluded, so five repetitions got no reply. By reading, the second proposer then takes the iteration for failed.
27 s after its request, it proposed a new basis, whose iteration competed with the binding one for the rest of the cycle. Four other seeds of the simulator settle on that mesh, in 122 to 162 s and without such a round.
Since 129e0b3, a member [answers a repetition with the conclusions](../rounds/concluded_phase_unanswered.md), which has a test. The same run now settles on all 100 devices in 122 s, without the extra round. It was not traced again.

**Devices fetch outcomes while the iteration makes progress.** From about 30 s after the window, the devices fetch after each outcome: 328 to 508 requests for `admm`, and 1,565 to 1,748 for a `power_method` that settles.
By reading, the time at which a round counts as stalled runs from the first outcome of its basis, not from the latest. What those fetches cost was not measured.

No fix was attempted for the fetches or the airtime, and they have no test of their own.
