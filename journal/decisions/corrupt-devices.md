# Evidence against corrupt devices

> Describes deleted code: the first protocol. Successor: [one-log.md](one-log.md), which keeps the self-tests and accusations.

## Reports ride in records

Exclusion by two neighbors needs signed reports that name a round. A record is already signed and names one, so it lists the neighbors
that sent garbage, and also goes to the accused device's cell. Garbage seen after the seal counts in the next round. This avoids a
message type, and keeps late reports from restarting a pipeline that has nearly finished.

One accusation excludes nobody, but makes its target a suspect: routes, sites and hosts avoid it. That is harmless, so it needs no
proof.

## The known-answer test

Firmware that garbles its input is caught by the record's checksum. Firmware that garbles only what it computes is caught by the
residual check, but a failed check costs a sweep and a second iteration, over 10 s on 4,000 devices, in the first cycle of every run.

| option | cost |
| --- | --- |
| A warm-up solve at boot | Needs a round, and doubles the first cycle's bytes. |
| Each Jacobi value carries its operands | Four times the payload, and only for one processor. |
| Every device votes on its cell's aggregate | A differing vote may also be honest, on other evidence. |
| **A 12 B known-answer test beside each input backup and record** | Chosen: 81 B a device and cycle. |

The test exposes faulty arithmetic before the first round, so such a device never relays or hosts. It is no defence: firmware that
passes it and cheats later is found by the certificates and the check, only more slowly. The `covert` firmware of the acceptance
scenarios fails it, so the headline times do not include a failed check. The testbed's strategies that behave until the last stage do.

## Jacobi is checked by columns

The plan was for each cell to recompute its rows' residuals from imported values, with an additive hash to show that all cells used one
vector. A mismatch in such a hash blames nobody, and moving all 333 hosts brings in about six new corrupt ones each time. Instead each
cell contributes b - A x for its own columns only, and the partial residuals add up along the zones. There are no imports, so the check
is about one vector by construction, and a failing row names its cells.

## A corrupt device behind another

On `valley` at 1,000 devices, seed 3, no device settled for five minutes. A corrupt device's only neighbor was corrupt too, and garbled
the invalid record that would have proved the first one's fault, so that device looked like an honest one that is cut off. The signature
now covers the digest of the values, not the values. A neighbor forwards only that digest and the checksum that it contradicts. This proof
holds no real number, so it passes firmware that garbles numbers. Behind a relay that drops it, the mesh must still wait out the absence
timeout, as it would for an honest device.

### With a valid record

On `valley` at 1,000 devices, seed 42, and at 250, seed 21, the device behind the corrupt relay was `covert`. Its record is valid, the relay garbles
it, and the first cycle never settled. By a rough count, the generator places such a pair in one of 50 meshes of 4,000 devices.

| option | verdict |
| --- | --- |
| Carry the record in a form without real numbers | It would pass this injector and nothing else: firmware can damage any encoding. Not built. |
| Rebuild the record from its garbled copy | The same, and `nan` leaves nothing to rebuild. Not built. |
| Let the only neighbor's accusation suffice | One corrupt device could then get an honest one excluded. |
| Let a device behind a caught relay waive the wait | It may already have acknowledged an input, and the waiver needs the same relay. |
| **The device signs its known-answer test** | Chosen. Both seeds settle in every cycle, in 9 to 14 s. |

A device with one neighbor cannot have two accusers, so it signs its test, and its neighbor's record carries a wrong result as a proof for that round
and the next. Like the short record, the proof holds a digest. Nobody can forge it against an honest device. Other devices sign nothing,
so the cost is one byte in each record and 64 B for each test at the leaves.

This is no general solution, and there is none. If the device passes the test, or the relay drops the proof, the mesh sees exactly what it sees of
an honest device with an acknowledged input behind that relay. Promise 1 then has it wait.

### Requests from behind a corrupt relay

Honest devices behind a corrupt relay never get a root, so their rounds stall, and their requests for another hold no number and get out. That tripled
the traffic of later cycles of `outage`. Ignoring such requests made it worse: at 4,000 devices the third cycle took up to 61 s and 174 kB, presumably because the
cut-off devices then ran ahead alone and flooded. Honoring them, without relaying floods from a caught neighbor, left 41 to 49 kB a cycle.

The requester now decides: a device that has seen no census in two rounds in a row asks for no third because of a stall, and waits for the schedule.
On `outage` at 1,000 devices, seeds 1 and 2, cycles 1 and 2:

| | rounds in a cycle | slowest device | median sent |
| --- | --- | --- | --- |
| before | 1 to 3 | 14 to 27 s | 13 to 37 kB |
| after, with the other changes in [rounds.md](rounds.md#extra-rounds-after-restarts) | 1 | 11 to 12 s | 13 to 16 kB |

## One corrupt device can make fresh waits time out

A round is provably fresh only if every record names a census that holds a record signed after the call. A corrupt device can name none. It cannot be
ignored: an honest device in a part that ran ahead on its own certificates also names none, and its record may really predate the call. Nor can it be
accused, since a neighbor cannot show that it had the census before it sealed. So the wait times out, which is never a wrong answer. Not changed.
