# Jacobi on every device: one phase, a travelling bound, and echo cancellation

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

## Problem

The method called `jacobi` was overlapping Schwarz on one host for each region ([block-jacobi.md](block-jacobi.md)). The requirement is that each device
iterates its own rows on its neighbors' freshest values, as a `Processor` that a user could have written. That trait fell short in four ways:

| gap | change |
| --- | --- |
| An attempt took two phases, and each crosses the mesh four times. | `Scope::Coupled`: each device's committed value adds terms to its own and its peers' equations, and the zones sum them. The sums belong to one vector without a snapshot, so one phase suffices. |
| An excluded device had no unit, but its row must stay. | `Placement::EveryDevice` |
| Peers were radio neighbors, and every value and message had one length. | `list_peers`, `get_device_dimension`, `encode_message` |
| A warm start had only the value. | `save_state` |

## Decisions

**Hosts.** An absent device's unit ran at a replica, some 16 hops from its peers. It now runs at a device of its own cell, because that device
already receives the cell's certified outcome, which can carry the input at no cost in messages.

**Commits.** Each signed commit crossed the committee twice, and had its own signed confirmation. The leader now fetches them with one
multicast, whose repetition replaces the confirmations, and forwards the values without signatures: about 17 bytes each in place of 110. A check is sound for any vector, so this gives up only liveness against a
corrupt replica, and only for one attempt: once a unit has moved, the signatures travel too.

**Stopping.** A quiet device cannot tell convergence from a late peer, and devices learn of the phase up to 4 s apart. So each value carries an error bound that
goes through the same updates. Its initial value is a local guess; after a failed check it is that check's proven bound.

**Echo cancellation.** An excluded device on a bridge between farms leaves two strongly coupled rows a long detour apart, and in textbook Jacobi an error
bounces between them. So row i sends v(i, j) = x_i - g(i, j) x_j, and solves its row with x_j = v(j, i) + g(j, i) x_i. Any gains keep the fixed point.

Scale the diagonal to 1, let w be the negated off-diagonal entries, and take gains only where w(i, j) and w(j, i) are both positive. The gains are 12 sweeps, from 0, of
g(i, j) = w(i, j) / (1 - sum over k other than j of w(i, k) g(k, i)). That map is monotone, so each gain stays at or below its image. That is exactly the condition under which the
coefficient of v(j, i) in v(i, j) is not negative, so for the comparison matrix the whole iteration matrix T is non-negative, and it bounds that of the real matrix.
An H-matrix has a positive u with u_i > sum of |w(i, k)| u_k. By induction over the sweeps, p(i, j) = u_i - g(i, j) u_j is positive, and T p < p. So T contracts in a weighted
maximum norm, which gives convergence under any delay. With exact gains the method is Gaussian belief propagation.

**No momentum.** The same proof allows an over-relaxation of only 2 / (1 + spectral radius), or 1.04 on `valley`. Larger momentum should halve the
iteration, but it has no such proof, and would void the travelling bound. I did not build it.

## Each change

`valley`, 250 devices, seed 1, cold start. One run each, so a second is within the noise. `direct` takes 7.6 s. Each row adds to the one above.

| change | slowest device | median device | messages per device | bound at the check |
| --- | --- | --- | --- | --- |
| commit at the proven bound; publish after a change of 4% | 27.1 s | 70.6 kB | 441 | 5e-8 |
| commit at 10 times that bound, and fall silent sooner | 24.3 s | 58.6 kB | 364 | 6e-7 |
| normal priority, so that acknowledgments share frames | 23.0 s | 54.2 kB | 359 | 6e-7 |
| update twice as often; publish after 8% | 23.6 s | 49.2 kB | 307 | 9e-7 |
| update four times as often; publish after 16% | 23.0 s | 41.3 kB | 211 | 5e-7; 1.05e-6 in the next cycle |

I expected faster updates to save time. They saved none, but the larger threshold that came with them halved the messages. So the rate stays, and a device publishes when its bound has
changed by 0.9 of the planner's contraction per iteration. A factor of 10 on the bound failed a check, so it is 3.3.

At 1,000 devices, echo cancellation alone takes a cold round from 53.0 s and 93 kB to 36.1 s and 46 kB. From an earlier model I had expected a factor of 3 in iterations; the slowest modes are smooth
and gain under 2. The warm start of the next cycle then gives 30.3 s and 33 kB.

## What failed

- **A covert leaf.** Its record passes, its only neighbor cuts it off, and one accusation excludes nobody. It was present and unreachable, and the round took 85 to 105 s. Such a device is now absent.
- **Waiting for the timeout.** One silent device blocks every bound within about 15 hops. A unit now commits once it has had no update for a stall timeout.
- **Zeros for a missing commit.** They made the floor of the relative error look like 0, so the second attempt iterated to 5e-13.
- **Slower updates on `hopping`.** Two meshes of 100 devices took 65 and 60 s. Updating half as often gave 63 and 68 s, and a fifth as often 74 s, with the same bytes.
- **Stalling on a rejected value**, which I dropped on paper. It would turn garbage into silence, the most expensive fault. A rejected value passes on its bound.

## What is still slow

[The manual](../../docs/reference/solvers.md#measurements) has the figures. At 4,000 devices the allocation reaches the slowest device after about 30 s, so no iteration on the devices can meet a deadline of 30 s.
The iteration then takes about 10 s, and the commits, the conclusion and the second outcome take the rest. A neighbor cannot catch a consistent bias, as that looks like another right-hand side.

## The grid of processes

`benchmarks/grid_iterations.py`: 256 processes on 8 cores are bound by CPU time. The profile was flat: 40% in the kernel, 13% in libc (mostly allocation), and no function of ours above 2%.
Each datagram ran a whole pass of the protocol, and an update often used one value while newer ones waited in the socket. The agent now reads all queued datagrams, and runs one pass when the unit may update.
Together with the new protocol, that took push-sum from 12.8 to 10.2 s; I did not measure the two apart. With the kernel at 40%, free user code would gain only a factor of 2.5. More needs fewer datagrams,
and so another algorithm.

## Bounds in force

A value that jumps 1,000 times further than the bounds allow is rejected; only the check catches subtler ones. `block_jacobi` splits a region with over half of the devices or 500 rows,
and its overlap keeps a host within 2,500 rows, 16 peers and, above 64 rows, 75% of the system.
