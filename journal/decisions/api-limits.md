# Limits of the HTTP API

## The problem

Clients that never read their replies held all 256 connections, so the valve's own input got a 503. One rejected 31 MB manifest left the agent at 47 MB.

Resident memory of one agent with a 4,000-device manifest, one run each. "Before" is a release build that starts at 15 MB, and "after" a development
build that starts at 18 MB.

| client | before: peak, afterwards | after: peak, afterwards |
| --- | --- | --- |
| uploads 31 MB with no valid signature | 77 MB, 47 MB | 19 MB, 19 MB |
| uploads a valid manifest padded to 31 MB | 76 MB, 47 MB | 49 MB, 19 MB |
| requests `/v1/mesh` on 256 connections and reads nothing | 311 MB, 306 MB; an input gets 503 | 23 MB, 23 MB; an input is stored in 3 ms |

## Uploads

The body was collected in small pieces and then joined, which explains the peak of two copies; one copy's worth stayed resident after both were freed.
The header is now verified after the first 256 bytes. A header is public, so that alone leaves the second row. The buffer is therefore one 32 MiB
allocation, which glibc maps and unmaps separately whatever its adaptive threshold has become. Verifying each chunk on arrival would lower the second
row's peak too. I did not build it, since one upload runs at a time and the peak is within the stated limit.

## Connections

| option | outcome |
| --- | --- |
| A timeout on writes | Not built. It disconnects a slow stream reader on an idle agent, and does nothing against 256 healthy streams or waits. |
| A lower limit for waits and streams | Not built. It does nothing against unread replies or unfinished headers. |
| At the limit, replace a connection whose write has stalled for 2 s | Built. It restores every route, but only against clients that do not read. |
| 64 further connections for one submission each, where a new one replaces an old one | Built. It does not depend on why the others are held. |

The 311 MB were not in the report of the problem: each unread reply held its own 1.1 MB of JSON. Concurrent replies now share one copy.

## Query parameters

Handlers without options never parsed the query, so a mistyped or unsupported parameter returned the current answer. One middleware now compares the
names with the route's OpenAPI declaration, so a new route is covered without a line of its own.
