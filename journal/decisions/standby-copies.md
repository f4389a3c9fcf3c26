# A neighbor keeps a copy of each report before the reply

## The problem

A [confirmed report was on one disk](../bugs/ledger/K6.md) for up to a cycle. Valves close at the end of their cycle, which is when reports must not use the routes: the input window and the binding round follow.

## The options

| option | verdict |
| --- | --- |
| Reply 202 until the replicas have the report. | Nearly every plain request would get it. The released Python client takes any 2xx, but clients that compare with 200 repeat for a whole cycle, and the report is no safer. |
| Let the reply wait for the replicas. | Up to a cycle, where the released controller gives a request 5 s. |
| Send each report to the replicas at once. | 4,000 routed messages beside the round, and 540 kB for the recorder in each cycle, where it gets about 250 kB. |
| Let every neighbor's copy travel on. | The same bytes for the recorder. |
| One neighbor keeps a copy, which travels on only if the device does not release it. | Chosen. Three frames on one link. |

An earlier entry had rejected the last option for its frames in the window, without a measurement.

A device without any link has one disk in every design. It replies 200 with `is_replicated` false, since the released manual promises that it stores outage water, and clients repeat anything else.

## Choices within the design

- **A release names the boot.** The first design released by sequence number alone. An empty disk repeats the numbers of its cycle, so its first acknowledged report would have released the one that was lost.
- **The device sends a release,** and does not leave it to its next copy. Otherwise each delivery of a valve that claims only now and then would reach the recorder twice, the second time with 134 bytes.
- **Each copy renews the earlier ones of its boot.** With a fixed life, a farm of 94 that is cut off for a day would hand over 3.6 MB of copies on its return.
- **A release is written with the next copy.** After a restart, a neighbor may hand over a copy that the ledger has. The device's next copy also names its previous boot, which prevents most of those.
- **The wait starts with the copy, not with the request.** A client with a short timeout that repeats its request at a cut-off device then gets its reply.

## What it costs

One more append to the flash for each report, at the neighbor, and 2 kB more that a device sends in a cycle. A plain report waits for two writes and a round trip.

With 4,000 valves on `wisun` and `cortex_a`, the binding rounds of cycles 1 to 12 took 19.9 s on average without the copies, and 19.7 s with them. That is one seed, and each valve reports at a random time, so only a thirtieth report at the cycle's end. A fleet whose valves all close then has not been measured.
