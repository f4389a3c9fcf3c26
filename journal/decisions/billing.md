# The ledger bills reports

## The problem

A bill rested on receipts, in which an agent stated that it had offered an allocation. Model testers showed on running agents that this is the wrong fact. A mesh without any valve controller was billed its whole quota.
Water was unbilled at devices that restarted, were suspended or were retired before a recorder had asked them. Each repair of the receipts had added a case, since an agent cannot know what its client did with an offer.

Valves now claim and report. This entry covers the ledger, the export and the valve example.

## Three volumes instead of one

A valve that crashes after its claim may or may not have opened, and nobody else can tell. So the export has an interval: `delivered`, and up to `unconfirmed` more. An allocation is unconfirmed until its own device says otherwise.
No neighbor or collector speaks for a device any more, so one false statement cannot bill another farm.

## Where the volumes are computed

| option | result |
| --- | --- |
| Rewrite a cycle's rows when a report arrives, as receipts did | Each arrival would recompute a round. Two recorders need a compare-and-swap, and outage water has no round to attach to. Not built. |
| A table of volumes by device and cycle | A late report changes the recovered volume of a later one, possibly in an earlier cycle, so the table depends on the order of arrival. `verify` would need a second implementation. Not built. |
| Store the reports, and combine them when a cycle is read | Chosen. Rows are only added, and each follows from one report. The cost is that SQL queries see the round alone. |

One entry can state up to 65,535 missed cycles. An index row for each cycle would let one device fill the disk, so ranges are indexed in five classes of length.

## Cumulative totals and a second ledger

The first design billed every boot's largest total. A ledger that is started later, as after moving the file each month, would then have billed a boot's whole history again in its first cycle.
A report therefore names the cycle in which its boot began, and a total without an earlier report counts only if that cycle lies within the ledger.

## A switch during the binding round

A manifest switch between a round's lock and its allocation uses the cycle, and leaves no allocation to record. `export` and `verify` exited with 3 for good.

| option | result |
| --- | --- |
| Store a round without its allocation | Built first. Of 80 simulated switch times, 20 ms apart, 6 still left a gap, in a window of about 0.1 s before the sites had the whole decision. It also lets holders or a forger hide an allocation. Reverted. |
| Delay the switch until the round has ended | A timer, which a slow round or an epoch defeats. Not built. |
| Require every device to state that it missed the cycle | Sound, but one dead device in the fleet keeps the gap. Not built. |
| Require a quorum of such statements, and no claim or offer | Chosen, as `no_result`. None of the 80 times leaves a gap. |

With a quorum, up to a third of the devices could have had an allocation that no holder kept. Their reports are still billed, but their silence is not counted as unconfirmed.
A device that restarts in the cycle states nothing, so a power failure of the whole mesh between a decision and its first stage is still `not_recorded`.

## The valve example

The checkpoint, the marker file and the saved period are gone, since the agent grants a cycle once. Three choices remain.

- **Outage water is a rate.** As a volume for each cycle, it needed a saved period, which could be outdated. A rate gives the same water in an hour under any period.
- **Unsent reports are files.** The usual repair of a failed agent is a reboot, which would lose the reports of all outage water before it. The files permit nothing, so a lost or copied one delivers nothing twice.
- **Outage water flows in the last quarter of its cycle.** The valve now closes at the cycle's end, so the former 6 s would have been too short. Delivering it in the next cycle would put two deliveries into one.

Outage water under a wrong mesh time is billed for the wrong cycle, and the agent then refuses that cycle. The former example dated it by the boot clock instead.

## Results

`python/tests/billing_trial.py` ran 20 real agents for 100 cycles of 4 s, on a 32-core machine with a load of 50 to 80.

| seed | crashes of valves, agents and recorders | deliveries | valves' logs, m³ | `delivered` | `unconfirmed` | `released` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 296, 51, 47 | 1,801 | 3,741 | 3,639 | 368 | 4,078 |
| 2 | 286, 53, 43 | 1,794 | 3,607 | 3,505 | 394 | 4,068 |
| 3 | 296, 51, 52 | 1,758 | 3,570 | 3,497 | 369 | 3,995 |

Each run also suspended, resumed and retired three devices. No cycle was delivered twice, and the bounds held for each device in each cycle. Billing `released` would have charged 9% to 13% too much.

A release build of 7e1f5426, with slot format 2 and batched replica writes, passed seed 1 too: 291, 51 and 47 crashes, 1,789 deliveries, and 3,648 m³ in the logs against 3,558 `delivered` and 354 `unconfirmed`.

Without receipts, a cycle of 4,000 simulated devices is 55 kB instead of 74, and is recorded 34 to 38 s after the last device settles instead of 78 s. That run had no valves.

A mesh that has spent its airtime budget delays reports like any background data. With 12 simulated devices, `jacobi` and a period of 6 s, one seed of two had no report in the ledger after 15 minutes. Changing to `direct` was not enough.
After a change to a period of 300 s, every volume arrived in all three seeds.

## Old reports in a new ledger

A replica keeps the last report that it got from each boot, so a substitute may hold one that is weeks old. The first version billed the whole difference between that total and the next known one.
In a simulated run of 30 cycles, a new ledger with 18 deliveries billed 29, after one replica had been down for three minutes. A difference now counts only if the earlier report is from the ledger's first cycle or later.
The cost is that a ledger recovers nothing for a boot of which it has no such report. Its recorded cycles then stay `unconfirmed`.

## What the receipts also proved

A receipt named the stages that its device had offered, so `verify` could show that corrupt holders had omitted a later stage. A report concerns only the allocation. Such a cycle now passes as unfinished, which changes no volume.
