# What the dashboard may claim

Attached to one agent, the page showed "Partial 0" beside five held-back devices, and "Missing 0" while the agent was cut off. Each such fault
came from showing the lack of knowledge as zero, or from mixing rounds. So an observation now holds the values of one round, named by its time, and
every list and count can be null, which the page shows as "unknown".

| source of the district's figures | verdict |
| --- | --- |
| Subscribe to every device | One agent cannot hold 4,000 subscriptions. |
| Add sums by farm to each round | Every device would pay for them in every cycle, with or without a viewer. |
| Run the ledger's recorder into a temporary file (chosen) | It costs 70 kB a cycle only while a dashboard runs, the figures are verified, and the agent and ledger views share their code. |

The figures are therefore those of binding rounds, and arrive up to 41 s late at 4,000 devices. The status line and the lists come from the agent at once.

The water later became a record of its own, which only a binding round fills. With one round for everything, an extra round's allocation appeared as released. Showing
binding rounds alone was the alternative, but then "Run a round now" in a test cluster would show no effect. Each device's water is released, withheld, pending
or unknown: a round can list a healthy device as absent, and only that device knows whether the result arrived.

A linear color scale needed percentiles to survive an outlier, and its ends were then read as extremes. Colors now follow the rank, so the legend can state
the true minimum, median and maximum.
