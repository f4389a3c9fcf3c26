# The simulator: deterministic, and parallel inside windows

## Problem

Every protocol decision is measured in the simulator, so it has to run the real agent, with real encryption and
signatures, and still finish three cycles of 4,000 devices in 30 s. A failure has to replay from its seed on any machine.

## Design

- **One event queue for each device.** Events are ordered by (time, source device, the source's own count). No global
  counter and no shared random stream exists, so the order in which devices run cannot change a result.
- **Conservative windows.** No frame arrives sooner than 0.8 times the shortest link delay, about 10 ms. Devices with
  events inside such a window run in parallel, and their frames are distributed afterwards. Windows without events are
  skipped. A test compares one thread and one long step with three threads and steps of 13.7 ms, event for event.
- **On the ideal medium, a frame's outcome is decided when it is queued** ([radio-media.md](radio-media.md) has the others).
  That is one event for each frame that arrives and none for a lost one.
  The cost is that a killed device's queued frames, at most 8, still arrive.
- **Stalls come from their own random stream**, independent of the traffic. The flood measurement therefore meets the
  same stalls as the round that it is compared with.
- **One verification cache for all devices**, keyed by a hash of key, digest and signature. Real devices verify for
  themselves, so simulated CPU time says nothing about theirs. [footprint.md](footprint.md) profiles both.

## Measurements

An idle 32-core AMD EPYC virtual machine; `nexmoor generate valley --nodes 4000 --seed 1`. One cycle, 475,000 frames,
planning and handshakes included, one run each. Every thread count gave the same frame counts.

| threads | 1 | 4 | 16 | 32 |
| --- | --- | --- | --- | --- |
| wall time | 19.1 s | 8.7 s | 9.0 s | 13.1 s |

Three cycles with the history written took 23.5 to 26.7 s on 16 threads (three runs). One cycle of `calm` with 40,000
devices took 70 s and 2.4 GB on 32 threads.

I expected 16 threads to beat 4, and they do not. The likely cause is that a window holds little work, so waking threads
costs as much as it saves: the 40,000-device run spent 140 s in the kernel, with 16 million context switches. The default
was one thread for every 250 devices, and is now one for every 500, up to 16. That value is interpolated, not measured. A
lookahead for each link would lengthen the windows and is the next thing to try.

## Polling workers

An hour of `field` at 4,000 devices has to take under 5 minutes, so I timed every device in every window of one `valley` cycle at that size. It has
4,506 windows and 12.5 s of work, and a barrier after each window allows 3.8 s on 4 threads, 2.7 s on 8 and 2.1 s on any number. Of the last, 1.5 s are
single devices that take over 1 ms. So the windows are long enough, and I did not build the lookahead for each link. The loss was in the thread pool: rayon's
workers sleep between windows, and a wake-up is expensive in a virtual machine.

The workers now take single devices from one lock-free queue and poll for 1 ms before they park. Two cycles with planning and handshakes, one run
each, on a machine with a load of 20 to 36:

| threads | 1 | 4 | 8 |
| --- | --- | --- | --- |
| rayon | 35.1 s | 16.6 and 20.1 s | 17.8 s |
| polling workers | | 14.2 and 15.7 s | 12.4 s |
| mimalloc, preloaded (1: rayon build; 4: polling) | 33.5 s | 13.1 s | |

Polling costs CPU time, 69 s against 51 s on 8 threads, so a batch of seeds should use one thread each. I expected more of mimalloc, since glibc's allocator
is 10% of the profile. It gains 4 to 7%, which does not justify a C dependency in the binary that also runs the agents.

I also expected the event queues and the fault lookups to matter. Faults are grouped by device at the start, and the simulator's own code is under 10% of
the profile, mostly the first touch of a device's memory. The rest is the agent, so further speed has to come from the protocol.

`--messages` is off by default because it encodes each message a second time.

## The flood limit

A bound from link delays alone (0.57 s on a 200-device `valley`) ignores loss and stalls. Flooding a 40-byte frame through
the radio model, with a repetition one round trip after each loss, takes 0.82 to 1.00 s there, 3.15 to 3.45 s on 4,000
devices, and 11.4 s on 40,000. On a chain the measurement matches the closed form, which a test checks.

## What the checks got wrong

- The version monitor first required a value marked as new to have a strictly higher version. A row that moves away from
  a host and back starts a new iteration, which is rightly given the held value again.
- It then required order across rounds from every publisher. Each round has its own tags, so a corrupt publisher can sign
  the highest version in one round and an ordinary one in the next. Across iterations only honest publishers are held to it.
- The limit on pending bytes first applied to corrupt devices too, and reported the injector's own backlog.
