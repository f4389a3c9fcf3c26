# The agent process and its API

## Problem

An agent must acknowledge 5,000 inputs a second from 64 clients, with a p99 within 2 ms of two fsyncs, in under 10 MB (goal 5 MB). A
thousand of them run on one test machine, so an idle one must cost nothing. The testbed has to wrap it, yet it may hold no fault code.

## Structure

One thread owns the core, one runs tokio for the API ([footprint.md](footprint.md) says why), and a third writes. HTTP handlers send
closures to the loop, so there is no lock and a new route needs no new message type. The loop runs all queued closures before it asks the
core for a write, and submissions that arrive during a write share the next. Waits and streams hold a `watch` receiver and read the current
answer when woken, so no client has a queue.

`Hooks` is one trait in the core's style (`filter_frame`, `poll_frame`, `poll_timeout`), since the radio model is a state machine too.

## Throughput

`cargo run --release -p nexmoor-agent --example submit_load -- HOST:PORT 64 4`, against one agent of three, on an idle 32-core AMD EPYC
virtual machine. Medians of three runs; a write took 0.3 ms.

| build | clients | inputs a second | p50 | p99 | inputs a write |
| --- | --- | --- | --- | --- | --- |
| release | 1 | 1,980 | 0.49 ms | 0.76 ms | 1 |
| release | 64 | 41,200 | 1.46 ms | 2.54 ms | 18 |
| device profile | 64 | 40,500 | 1.52 ms | 2.27 ms | 18 |

One client shows what the disk allows without group commit. The p99 target is 2.6 ms, and the release runs gave 2.21, 2.54 and 2.64 ms,
so it is met with no margin. With a load average of 34 on the same cores, the rate was 9,600 to 32,700 and the p99 10 to 18 ms.

## Memory

Resident memory after a start and one submission, with the 4,000-device `valley` manifest (702 kB) and no running neighbor. The
manifest looked like the thing to shrink. It was not: anonymous memory is 3 MB in every row, and the rest is the mapped executable and
libc. The kernel maps the neighbors of each touched page, so resident code follows the size of the binary rather than what runs.

| build | code | resident |
| --- | --- | --- |
| release (thin LTO) | 10.6 MB | 11.9 MB |
| only the device's subcommands | 7.2 MB | 10.5 MB |
| only fat LTO and one codegen unit | 8.5 MB | 10.6 MB |
| both | 5.6 MB | 9.2 MB |
| fat LTO, `opt-level = "s"` and `panic = "abort"`, all subcommands | 5.5 MB | 9.3 MB |
| everything together | 3.7 MB | 7.7 MB |

The last row became `nexmoor-device` under `--profile device`, with curve25519 kept at full optimization. With pubsub and the dashboard
added, it is 8.5 MB and the full command 13.6 MB. [footprint.md](footprint.md) has the later steps. The 5 MB goal is missed. Mapped code is
clean and shared, so 1,000 agents on one machine pay for it once. Dropping those pages with `madvise` after the start was not tried: it
lowers the figure and frees nothing.

The size-optimized build was expected to cost CPU time, and none was measurable. In a mesh of 200 processes on `calm`, with no radio
model, one cycle's input and round took a median of 19 ms (release) and 16 ms (device), and 120 ms at the busiest device in both. In the
14 idle seconds that followed, no agent used any. Starting with the 4,000-device manifest takes 35 ms.

## A timer that never advanced

One timer in the core stayed at zero, so `poll_timeout` was always due and each agent occupied a core. It
showed as a load average of 243 from 200 agents. The loop now sleeps 1 ms after 100 due passes in a row, and a test counts the passes of
an idle agent.

## API choices

- A wait that times out is a 504 with the answer inside the error. A 200 with a partial answer would pass `curl --fail`, and with
  `fresh=true` the current answer can even be labelled settled while it is too old.
- A wait accepts an answer that settled during the call and was already replaced. With rounds back to back, the settled state can last
  no time at all.
- A wait is a POST because `fresh=true` starts rounds, and a page can make a browser send a GET without an `Origin`.
- The socket's send buffer is 16 KiB, since whatever the kernel queues for a slow reader is stale when it arrives.
- Routes and the OpenAPI description come from one declaration, and a test compares both with docs/reference/api.md.
