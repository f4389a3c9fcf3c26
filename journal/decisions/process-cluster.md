# The process cluster

A history is evidence only if killing a process cannot remove or distort it. A lost seal makes a correct round look like one
that counted a device without a record. An option without a number was rejected by reasoning, not built. The machine is a
32-core AMD EPYC that other jobs shared, with load averages from 35 to 110.

## Who writes the history

| option | why not |
| --- | --- |
| The launcher streams events from the HTTP API | Whatever is in flight at a SIGKILL is lost. |
| Agents write to a pipe that the launcher drains (chosen unless the run can resume) | It survives an agent's SIGKILL, but not the launcher's. |
| One file per agent, merged later | A run that never resumes leaves no history, and a live view must poll 1,000 files. |
| Every process appends to one file (chosen if the run can resume) | Thousands of agents form a [lock convoy](footprint.md#a-lock-convoy-in-the-testbed). |

An agent writes each event in one `write` with `O_APPEND`, before the frames that follow from it are sent. That write is not
atomic under SIGKILL: of 2,000 kills of a process that appended 300-byte lines in a loop on Linux, 55 left a partial line.
Nothing has acted on a torn event, so the launcher removes the fragment and keeps the complete event after it.

Traffic is a counter per cycle that the agent overwrites for every frame. A periodic report would lose its last interval.

## Durability

A power loss needs more: a seal synced before its record leaves, and a submission synced before it is sent. The round's start
is flooded after each device seals, so a blocking sync would add its latency at every hop. It runs on a thread instead, while
the frame waits out the radio's delay. On the acceptance scenario `valley` at 100 devices, the slowest device took:

| | cycle 0 | cycle 1 |
| --- | --- | --- |
| simulator | 10.67 s | 9.99 s |
| processes | 11.47 s | 10.26 s |
| processes, with a synced history | 11.22 s | 10.55 s |

The cost is within the noise. With the launcher killed twice and five agents once, the resumed run passed the acceptance
checker with no violation and no missed cycle. A real power loss was not part of these runs.

The keys were first made durable with one `syncfs`. It added 0.15 to 0.4 s to the start of 100 agents, and once, while builds
were writing, a start with it was not ready 2 s later than expected. Concurrent `fsync` calls on the cluster's own files add at
most 0.12 s and do not wait for other programs' data.

## Time 0

The schedule is tied to Unix time modulo the period, and the time to start 1,000 processes is unknown in advance. Waiting for
the next real cycle wastes up to five minutes, and an offset in the manifest must be fixed before the processes start. So each
agent loads, binds and then blocks; the launcher picks time 0 once all are ready; and the agents' wall clocks are shifted.

## Clients

A request to a suspended process stays in its socket and is handled after SIGCONT. With a timeout and a retry, an old input
could then be stored after a newer one, and the checker would blame the agent. So a client has one request in flight and no
timeout.

## Ports and orphans

With port 0, the kernel may give a stopped agent's port to an outgoing connection, and its neighbors' manifest would be wrong
after the restart. Ports therefore come from below the ephemeral range, in blocks of 64. A UDP socket on a block's first port is
the lock between launchers, and the kernel releases it when the launcher dies.

An agent exits when its standard input closes, but a suspended one cannot, so it also sets a parent-death signal. Linux ties that
signal to the spawning thread, which is why agents are spawned only from threads that live as long as the cluster.

## A disk fault that did nothing

`damaged_disk` first flipped up to 16 random bits in each state file, as the simulator does to the state. A test then found a
restarted agent that reported no damage: the files are mostly zero padding. The fault now damages the used part of every block.

## A link defect that only real processes showed

On a generated `calm` at 1,000 processes, one device stayed partial (`weak_topology`) for two cycles, while nine simulator seeds
settled all of them. The agents' status showed 8 and 9 of the 1,878 links unresponsive 18 s after the start, in two runs. The
first guess was the launcher's frame timer, whose origin was indeed sampled early, but the 9 links are from after that fix.

A frame trace of one link showed both ends completing their own handshakes while each held a candidate for the other's, and then
exchanging frames that neither acknowledged. Each had promoted its candidate, so they had swapped sessions. The end with the
larger key discards its candidates when its handshake completes, but a retried initiation had created a new one; scheduling
delays on a busy machine widen that window. That end now ignores initiations until its new session is confirmed or has timed
out. Two further runs had no unresponsive link.

## Against the simulator, on a loaded machine

On `generate calm --nodes 1000 --cycle-s 90 --cycles 2`, the slowest device settles in 21.1 and 20.1 s, against 18.4 and 17.6 s
in the simulator (32 cores of an AMD EPYC, at a load average of about 90 from other jobs). The agents take 2.1 GB together
(PSS), and the launcher 30 MB.
