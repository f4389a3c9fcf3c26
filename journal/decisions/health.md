# Showing the mesh to the office

## Problem

With 7 of 60 devices cut off, `status` at the office exited with 0. After one degraded link had delayed two cycles, the ledger held their durations and no cause. Each agent knew its own links, and nothing carried that knowledge anywhere.
The constraint is the radio: a relay chain carries under 1 kB/s, each frame costs 170 bytes more on Wi-SUN, and no round may get slower.

## How a device's condition travels

| option | cost at 4,000 devices | why not, or why |
| --- | --- | --- |
| in each record | about 25 bytes a device on the critical path, where a record packs to 3 | slows every round |
| as entries of the delivery reports | one durable write for each change, and two acknowledged copies | wears the flash for data that a device can state again, and that encoding is a bill's evidence |
| every device reports after its boot and then hourly | 4,000 reports at the first cycle, with or without an observer | a healthy mesh would pay for an office that it may not have |
| the recorder polls every device | 4,000 requests through the office's own links: about 15 minutes at the archive's full rate | too slow for an alert |
| **a change goes to the region's first site, and the recorder also sweeps slowly** | nothing while all is well | chosen |

The first version had each report acknowledged, like a delivery report. In `wisun-field-1000` (seeds 1 to 3, payload over all hops) the first cycle then had 235 to 256 kB of reports and 222 to 243 kB of acknowledgments, and a dead holder caused up to 400 kB of repetitions.
Without acknowledgments, a report goes to the next holder once the failure detector calls the first unreachable. A lost one is repaired by the link's other end, by the renewal or by the sweep.

The first version against its parent commit, on seeds 1 to 3:

| row | before | after |
| --- | --- | --- |
| `wisun-valley-1000`: the slowest device, mean and range of 9 cycles | 21.0 s (17.1 to 28.6) | 21.7 s (18.1 to 24.8) |
| the same: the median device's kB in a cycle | 14.6 | 14.8 |
| `wisun-field-1000`: cycles with over 95% on time, of 36 | 31 | 32 |
| the same: the median device's kB in a cycle | 26.9 | 27.3 |

The times differ in the first cycle too, before any report has left: a further timer changes a run as another seed would. The median device sends about 1.4% more bytes in both. Dropping the acknowledgments then halved the added payload, to 246 to 255 kB in the first cycle and 15 to 64 kB in the next three, none of it during a round (seeds 1 and 2).

I expected `valley` to send no report at all, and found 52 to 77 kB in its first cycle. They are right: that scenario has 20 corrupt devices, whose neighbors report failed links once.

## What a link's condition is

The link layer's loss is an average over 96 frames, and its round trip the median of 15. Routes avoid a bad link, which then carries about four frames in a cycle, so both would stay bad for hours after a repair.
The report therefore counts the frames of each cycle, and gives all earlier ones the weight of 8. In the two runs below the alert ended within two cycles of the repair.

Two guesses were wrong. I first reported the worst verdict of the round, so a link with 70% loss was `failed`, since it misses a series of probes now and then, and no alert for a degraded link fired. Such a link is now `degraded` while some of its frames arrive, and one that has failed only briefly is `interrupted`.
And a loss threshold alone would raise about 40 false reports a cycle on 8,000 nearly idle link ends with 20% loss (calculated), hence the margin that shrinks with the frame count.

## The cause of a late cycle

| option | problem |
| --- | --- |
| each leader adds its times to the certified values | bytes on the critical path, and signers would have to agree on them |
| every committee member pushes its times | about 500 reports a cycle, nearly all irrelevant |
| **each device logs its own steps, and the recorder walks backward from the result** | chosen: about a dozen requests at any size, and nothing without a recorder |

A step names the latest arrival before it, so the log needs no knowledge of the roles, and survives changes of the protocol. The envelope's trail gives the route for free.

I assumed that the bad link would be on the critical path. On 60 real agents it was not: routes avoided it within the first cycle, and the round went from 8 s to 17 s because a leader's signer two hops away was now 19 hops away.
So a link is also suspect for the time of each item that took over three hops more than a shortest path across that link.
The device behind a bad link is the slowest to answer the recorder too. With one request, the trace lost exactly the log that mattered, so it now asks four times.

## Acceptance

60 agents ran on loopback behind a relay with 20% loss and 30 ms, with a period of 80 s and a deadline of 13 s, a recorder and Prometheus 2.42. A link five hops from the recorder's agent had 70% loss and 500 ms for two cycles.
Those took 18.7 and 17.9 s, against 7.4 to 9.3 s. `NexmoorLinkDegraded` fired in the first of them, and `NexmoorCycleLate` in the second. With all agents stopped, `explain` named that link for both cycles, with 15.3 and 13.0 s of detours.
The reported loss was 57%, since a link only counts frames that a later acknowledgment covers. An earlier run with a period of 90 s found the two wrong guesses above.

| command, in seconds on a heavily loaded machine | 60 devices, 8 cycles | 4,000 devices, 600,000 synthetic reports and 18,000 traces |
| --- | --- | --- |
| `explain` | 0.05 to 0.11 | 0.7 to 1.0 |
| `export --by link` | 0.19 | 0.5 |
| a scrape | not timed | 1.0 for the first, then 0.17 (0.9 MB) |

## Left open

- The trace starts at the recorder's agent, the regions' leaders and the ends of degraded links. A slow way down to some other device does not show.
- Standby links are not measured.
- A recorder at 4,000 devices was not run with the sweep; its cost there is calculated.
