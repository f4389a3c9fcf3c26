# Replicated inputs and a council's decisions

> Describes deleted code: the replicated registers. Successor: [one-log.md](one-log.md), which keeps the council.

## Problem

The first protocol ([rounds.md](rounds.md)) acknowledged after a local write, dropped a silent device after a timeout, and let a better census replace
a worse one. On real agents with default settings, that settled one round twice (allocations of 13.9 against a quota of 12), left out acknowledged inputs and quota cuts, and
took a device with an old disk back a round. One dead leaf in a cycle stopped all irrigation for five minutes. No patch helps: a round needs a decision, and an
acknowledgment needs copies that a round must read.

## Decisions

| option | verdict |
| --- | --- |
| One vote for each round number, skipping a round whose proposer dies | Safe for results. But two decided rounds can both extend one configuration, and the committees then fork. |
| A majority of the regions' committees, each through its next reduction | Each committee would be a replicated voter with its own locks, and a certificate is 16 × 6 signatures. Not built. |
| Two thirds of all devices name the proposer | A proposer that dies costs the cycle, and it decides no configuration either. Not built. |
| **Two-phase consensus among 16 devices, for every round** | Chosen: one mechanism for rounds, binding cycles and configurations. |

The second phase is free. On `valley` at 4,000 devices the decision takes about 4 s, while the regions need 11 s from the endorsed basis to the outcome.

I first meant a restarted device to learn the current round from its replicas. That is wrong: a committee that was cut off and replaced does not know it, and would
acknowledge the inputs of a device with an old disk. Only the council can say that nothing later exists. The same attestation then turned out to acknowledge parameters and
to prove that a round is fresh, which removed two mechanisms.

## Replication

| option | verdict |
| --- | --- |
| Each replica signs a vector of versions, and the reader merges them | 1.2 to 3.5 kB for each of six replicas, and a corrupt one can claim versions that do not exist. |
| A log for each region | It needs a leader change for safety, 16 times over. |
| **A replica signs the hash of exactly the entries that it holds** | Chosen. A write, a read and a handover are one operation, a read is its own write-back, and no leader is trusted. |

The price of equality is liveness: two leaders, or a replica that missed records, void each other's votes until an inventory has repaired the difference.
[overload.md](overload.md) has what that cost. The [review](protocol-review.md) then showed that one device could stream records to keep the tables apart, so a replica now pins its table for a read.

A version cannot be chosen safely before a read: an earlier boot's record may still be in flight with a higher one. I looked for a way to acknowledge in one round trip
after a start, and every variant had a schedule in which a delayed record replaced an acknowledged input. So each start costs one extra write. When 4,000 devices start at once, the
busiest relay carries 127 kB for that in 10 s.

A wiped member could catch up within its term, but its vote from before the wipe may still be in flight, which needs crash vectors. It abstains until the next
term instead, which reuses the handover.

Two histories look the same to a device that holds an unreplicated input on a disk which has never seen the replicas' version: the disk is new, or it is an old copy. Only a
clock could tell them apart. The acknowledged input wins, since losing it would make a settled answer wrong.

## What it cost

`valley` at 4,000 devices on the `ideal` medium went from 20 s to about 26 s, and its busiest device from 132 kB to 250 to 460 kB. Signed records of 100 B now travel to nine
replicas, where certified batches of 10 B a device travelled to five adjacent witnesses. I had estimated 13 s plus 3 s for the last inputs, with 70 ms a hop and 16 hops
between a region and the root. Measured, a hop takes 70 to 130 ms by the size of the item, and the farthest committee is 23 hops out, because committees that are
closer share relays ([replica-placement.md](replica-placement.md)).

| step, `valley`, 4,000 devices | done at |
| --- | --- |
| last summary at the root | 6.7 s |
| allocation concluded | 11.8 s |
| solve concluded | 16.3 s |
| last region releases | 18.8 s |
| last device | about 23 s |

Not tried, in the order in which I would try them: merging the allocation's phase into the summary; a threshold signature for receipts, which are a quarter of all bytes; and a
middle level of committees, so that regions can be small without overloading the root.
