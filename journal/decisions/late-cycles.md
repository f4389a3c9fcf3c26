# Why cycles were late under faults

The prototypes of this entry were built on release 0.4.0, had no tests, and were deleted. Figures are for 4,000 devices on `ideal`, where a cycle without a fault took 19 s.

## Causes

Three of 14 runs of `field` and `dusk` held 98% of the late answers.

| cause | cost |
| --- | --- |
| [congestion that outlasts its cause](metastable-failures.md) | whole cycles |
| failed links cut the center, and leave the committees 28 to 78 hops apart | 11 to 46 s of transit, and up to 74 s of timeouts |
| a recovery takes more than one round | 16 s |
| a leader dies | 4 to 24 s |

## Remedies for a cut center

We made one cycle's faults permanent, and measured the seconds until 99% of the devices settled.

| change | `dusk` 101 | `field` 101 | `dusk` 103 |
| --- | --- | --- | --- |
| none | 78.7 | 53.9 | 25.3 |
| every device knows every failure at once | 64.6 | 93.5 | 24.5 |
| fragments of 300 B on long routes | 52.3 | 53.6 | 24.1 |
| committees move by the `absent` list | 80.3 | 55.3 | 25.5 |
| a new plan for the connected devices | 25.2 | 21.7 | 18.1 |

Moving committees by the `absent` list failed because that list shows no dead link: it moved sites 77 hops away. Only a placement that knows the working links met the deadline.

## Remedies for a dead leader

Neighbors probed a leader every second until the outcome, and flooded its link failures. Seconds until 99.5% settled:

| crashed device | without | with | with an oracle for links |
| --- | --- | --- | --- |
| proposer | 31.2 | 28.0 | 25.7 |
| collecting leader, in mid-round | 29.5 | 22.3 | 21.8 |
| computing leader | 24.2 | 21.2 | 21.0 |
| another relay | 22.4 | 23.0 | 21.6 |

## Wrong guesses

Each alone, against 19.6 s: halved timeouts 20.4, doubled ones 18.8, more weight on loss in routes 19.1, no spare signer 18.8, a lower priority for the council 18.8.
Rerouting the envelopes that a dead relay had acknowledged gave 21.2 against 20.9 s.
