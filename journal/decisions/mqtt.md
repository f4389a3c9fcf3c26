# Publishing to MQTT

An office's SCADA system expects MQTT. A broker that is down or slow must not stall the recorder, and must miss nothing once it returns.

| option | verdict |
| --- | --- |
| Publish from each agent | Adds TLS to a device's memory, and needs a route from each device to the broker. |
| Publish the events of `record` from a queue | A queue in memory is unbounded or lossy. One on the disk repeats the ledger. |
| A separate process that follows the ledger with a cursor (chosen) | The ledger is the queue, and the recorder is unchanged. It polls twice a second. |

A single cycle number is no cursor: the recorder fills gaps backwards, corrects cycles, and stores reports for old ones. So the cursor has a revision for each of 2,016 cycles, and the number of the last report.

A delivery message has the cycle's totals, since a duplicate of an increment would be billed twice. A late report can also lower a later cycle that had recovered its volume, so that cycle is published again.

rumqttc drops its unacknowledged messages when a broker has no session. So each connection has a new client, and the cursor advances only after all acknowledgments of a cycle.

TLS uses the `ring` provider of rustls, which is deprecated for its lack of post-quantum key exchange. aws-lc-rs has that, and adds a large C library to every build; its build time was not measured.

Throughput at 4,000 devices was not measured either. A cycle then has 8,002 messages, and one more for each report.
