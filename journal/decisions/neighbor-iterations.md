# Neighbor iterations: restarts, mixing speed and default step sizes

## Problem

The papers assume loss and delay, but not a device that restarts with no state, and they leave step sizes open.
The algorithms were written from their published descriptions, and only the papers' abstracts were at hand, so
the update rules were validated against central solutions and not against the papers' text.

"Model" figures come from a throwaway tick model of the links on random geometric graphs (six graphs, two with
restarts). All others come from the simulator on `calm` meshes, three seeds unless noted.

## Restarts

- **Running sums.** Resetting a link when the neighbor's incarnation changes would need the restarted device to
  tell which incarnation a message was meant for. Echoing the received total needs no incarnations: weights only
  grow, so the greater total is the newer, and the restarted device reads both totals back. It doubles the message.
- **Push-flow.** Overwriting a flow with the negated one fails when messages cross, which on a 30 ms link is the
  normal case. A turn number keeps one chain of messages on each link, and also restores a restarted end.
- **Tracking and COLA** keep their gradient or product as the source of such a mass, so the tracked total is right
  after a restart by construction. **ADMM** has no invariant to keep.

## Sends for each message received (push-sum, 100 devices, 300 s cycle)

Sending only in reply keeps a silent neighbor from draining a device's weight. The wrong guess was that this is
free: push-sum was then exactly as slow as push-flow, since each lost frame idles the link until it is resent.

| sends | result on three meshes | sent by a device |
| --- | --- | --- |
| 1 | partial at 2e-4, 1e-3, 4e-3 | 0.8 MB |
| 2 | 269 s; partial at 2e-5, 3e-4 | 1.4 MB |
| 4 (shipped) | 181 s; partial at 9e-6, 2e-4 | 1.0 to 1.5 MB |

## The mixer under tracking and COLA

| | push-flow | running sums (shipped) |
| --- | --- | --- |
| `sonata`, 30 devices, bound after one cycle | 0.06, 0.6, 0.03 | 1e-3, 0.03, 5e-5 |
| `cola`, 30 devices | partial at 1e-4, 3e-4, 1e-4 | 168, 250, 182 s |
| `sonata`, 100 devices, one mesh | 1,715 s, 12 MB | 845 s, 7 MB |
| `cola`, 100 devices, one mesh | 1,103 s, 3.2 MB | 424 s, 2.8 MB |

## ADMM's penalty

The first default, sqrt(ridge * L), ignored the graph. L is the largest curvature. Median times in the model:

| penalty / L, squared loss | 0.06 (first default) | 0.13 | 0.33 | 0.83 |
| --- | --- | --- | --- | --- |
| 30 devices | 84 s | 40 s | 41 s | 70 s |
| 100 devices | 293 s | 126 s | 52 s | 82 s |

That suggested 0.04 * sqrt(n), which was too low on `calm` meshes of 100, whose farms are joined by few links, and
doubling it was too high at 1,000. With the logistic loss in the simulator:

| penalty / L | 0.4 | 0.8 | 1.3 | 1.6 | 1.9 | 2.5 |
| --- | --- | --- | --- | --- | --- | --- |
| 100 devices | 75, 93, 203 s | 47, 52, 88 s | | 67, 83, 86 s | | |
| 1,000 devices, one mesh | | | 107 s | | 122 s | 142 s |

The shipped default is 0.15 * n^(1/3). In the model at 30 devices, a relaxation of 0.5, 0.9 and 0.99 took 52, 41
and 37 s; 0.9 keeps a margin below 1, where the convergence proof ends.

## Gradient tracking's step size

A small step is limited by the problem's curvature and a large one by the mesh's mixing, so the best step falls
with the mesh's size. In the model, median times with the squared loss and L = 3:

| step size | 0.003 | 0.01 | 0.03 | 0.066 (first default) |
| --- | --- | --- | --- | --- |
| 30 devices | over 2,000 s | 1,200 s | 415 s | 340 s |
| 100 devices | over 2,000 s | 1,050 s | about 1,500 s | about 2,000 s |

The default is 4 / (n * L). No step size from 0.02 to 0.175 made a 30-device `calm` mesh settle in one cycle; ADMM
takes 35 s there. SONATA's surrogate gains nothing over the plain tracked step, because at such small steps the
proximal term dominates.

`gradient_descent` sends about 35% fewer bytes than tracking, but never settled on any mesh: its bias falls only
with the step size. It is off by default, and is there for comparison.

## The power method

A device cannot normalize without a global sum, and devices that update at different rates converge to the
eigenvector only if they divide by the true eigenvalue. Lockstep would fix that but waits for slow neighbors.
Instead each failed check supplies its Rayleigh quotient, whose error is second order; the model needs 4 to 8
checks. Requiring symmetry gives a lower bound from that quotient. The two-sided Collatz-Wielandt bound would
have to wait for the eigenvector's exponentially small tails.

## All methods

These figures are from the round protocol of release 0.1.0. They were simulated on meshes of the `calm` scenario:
150 kbit/s, 20% loss and stalls of 300 ms, in a 300 s cycle. Times are
the slowest device's, and bytes are those that the median device sends. Virtual time does not depend on the host.
A range covers three meshes.

| method | 100 devices | sent | 1,000 devices | sent |
| --- | --- | --- | --- | --- |
| `certified` mean, for comparison | 3 to 4 s | 5 to 6 kB | 8 s | 8 kB |
| `push_sum` | 184 s on one mesh; else partial, bound 6e-6 to 1e-4 | 1.1 to 1.6 MB | partial, bound 1e-3 | 1.6 MB |
| `push_flow` | partial, bound 1e-4 to 3e-3 | 0.8 MB | partial, bound 4e-3 | 0.9 MB |
| `admm` | 47 to 107 s | 0.3 to 0.6 MB | 104 s | 0.6 MB |
| `sonata`, `tracked_gradient` | partial, bound 0.02 to 2 | 2.3 to 2.4 MB | partial, no useful bound | 2.5 MB |
| `gradient_descent` | partial, no useful bound | 1.4 to 1.5 MB | partial, no useful bound | 1.5 MB |
| `cola` | partial at some or all devices, bound 6e-5 to 0.5 | 1.8 to 1.9 MB | partial, bound 0.6 | 1.8 MB |
| `power_method` | 100 to 180 s | 0.5 to 0.9 MB | 162 s | 0.8 MB |

With a one-hour cycle, the first 100-device mesh settles in 663 s with `push_flow`, 464 s with `cola`, and about
850 s with `sonata` or `tracked_gradient`.

On 20 real processes (AMD EPYC, loopback, the same radio model), `admm` settles in 28 s, `push_sum` in 55 s,
`power_method` in 56 s, `cola` in 89 s and `push_flow` in 112 s. `tracked_gradient` takes 129 and 219 s on two other
meshes of 20. Simulated, it settles on 10 of 12 meshes of 20 to 50 devices, and the planner warns on both others.

```sh
python3 examples/measure_iterations.py SCENARIO_DIRECTORY [--stage admm] [--cycle-s 3600] [--cluster]
```

On a 16 x 16 grid of processes that share 8 cores (AMD EPYC, loopback, no radio limit), the slowest device settles after these times with the protocol of commit 7fad743. They are medians of three runs of
`python3 benchmarks/grid_iterations.py target/release/nexmoor`.

| `push_sum` | `push_flow` | [`jacobi`](../../docs/reference/solvers.md#methods) | `jacobi` without echo cancellation |
| --- | --- | --- | --- |
| 10.2 s | 9.6 s | 4.7 s | 7.3 s |

The planner's prediction: release 0.1.0 took 0.7 to 2.2 times the predicted time, and 0.4 to 5 times for `power_method`.
