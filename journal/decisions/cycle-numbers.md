# Cycle numbers across a change of period

## Problem

A cycle's number was Unix time divided by `period`, so a new period moved it by millions. A valve that waited for the last number plus 1 never acted again, and a ledger
had a gap of 450 million cycles. The planner is offline, and does not know when the mesh will switch to its manifest.

## Options

| option | assessment |
| --- | --- |
| one origin, at the time of planning | After a change from 30 s to 300 s, a switch 10 minutes later goes back 18 numbers. Not built. |
| an offset that the council decides at the switch | Exact at any time, but a number no longer follows from the manifest, which ledgers and clients rely on. Not built. |
| delay the switch until the new period starts | Also delays the keys and devices of the same plan, and switches in the middle of an input window. Not built. |
| the manifest holds the former schedule and a future start of the new one | Chosen. Both manifests agree on every cycle until then, so the switch may come at any earlier time. |

The last former cycle is extended to the new schedule's boundary. Shortening it would hand out a quota early.

## A late switch

The default delay is 5 minutes, against a switch of 30 to 43 s at 100 to 1,000 devices. An agent refuses a client's manifest unless both schedules agree now and two round
timeouts later. The planner cannot know that its last plan never ran, so the refusal names `--running-version`. A manifest can still take effect late, if it is copied to
the devices. Used cycles therefore carry over both by time and by number, which costs binding rounds but repeats no number.

## Format

Stored states and certificates are bound to the manifest's digest. The segments follow the content of format 2, and enter the digest only if there are any, so every
earlier manifest keeps its digest and its numbers.
