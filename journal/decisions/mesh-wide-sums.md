# How to add up one number over the whole mesh

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

## Problem

Every stage needs a sum over all devices, exact to 1e-6, while a fifth of the frames are lost and 2% of the devices
alter the reals that they publish or relay. The limit is one flood: 1.0, 2.1 and 3.9 s at 250, 1,000 and 4,000 devices.
The design was chosen from estimates ([routing.md](routing.md)); this comparison came afterwards, to test them.

## Options

All run on the product's link layer and the testbed's radios, with the same scenario, seed and faults. The models are in
`experiments/sums`; `python3 benchmarks/run.py --only sums` repeats them.

| method | what it does | in its favor |
| --- | --- | --- |
| `push_sum` | Running sums to each neighbor every 150 ms. Unsigned. | It is stopped from outside once all errors are below 1e-6. |
| `flooded_inputs` | Every device gets every signed input, 14 to a frame, except from a neighbor known to have it. | An input is 80 bytes; the product's record is 130. |
| `spanning_tree` | Unsigned sums up a fixed tree of shortest paths, and the total down it. | No signatures, and no repair of the tree. |
| `flooded_zones` | The product's zones, sites and three-signature certificates. Records are flooded in the cell, votes in the site, aggregates in the parent zone. | Each flood's scope is known to hold an honest path. |
| `routed_zones` | The product on a workflow of one mean. | Nothing. Its bytes also include input backups, parameters and confirmations. |

The models' signatures take airtime but are not computed, their message sizes are estimated from the product's, and they
ignore crashes. The product's own
`method = "push_sum"` did not finish one cycle of 250 devices in 60 s of wall time on a loaded machine, hence the model.

## Results

One cycle of generated scenarios with seed 101. Each cell is the slowest device's time, that time in floods, and the kB
sent by the median and the busiest device. [docs/performance.md](../../docs/performance.md) has the current figures.

| `calm` | 250 devices | 1,000 | 4,000 |
| --- | --- | --- | --- |
| `push_sum` | error 2e-5 after 280 s; 900, 1,452 | error 5e-2 after 280 s; 897, 1,509 | error 0.16 after 60 s; 189, 330 |
| `flooded_inputs` | 8.5 s, 8.8; 93, 153 | 30 s, 14; 333, 527 | 106 s, 28; 1,201, 1,946 |
| `flooded_zones` | 4.0 s, 4.2; 27, 59 | 6.5 s, 3.0; 32, 77 | 12.0 s, 3.1; 38, 90 |
| `routed_zones` | 2.9 s, 3.0; 8.8, 34 | 5.5 s, 2.5; 8.6, 44 | 10.5 s, 2.7; 8.7, 65 |
| `spanning_tree` | 1.4 s, 1.4; 0.6, 2.1 | 2.4 s, 1.1; 0.6, 2.3 | 4.8 s, 1.3; 0.6, 2.7 |

| `valley` | 250 devices | 1,000 | 4,000 |
| --- | --- | --- | --- |
| `push_sum` | wrong | wrong | wrong |
| `flooded_inputs` | 8.0 s, 8.1; 94, 146 | 32 s, 15; 331, 531 | 107 s, 26; 1,212, 1,952 |
| `flooded_zones` | 3.8 s, 3.8; 27, 61 | 7.0 s, 3.3; 33, 70 | 13.6 s, 3.4; 38, 91 |
| `routed_zones` | 3.4 s, 3.5; 9.4, 34 | 5.4 s, 2.6; 8.8, 44 | 13.7 s, 3.4; 9.5, 73 |
| `spanning_tree` | wrong, in 1.4 s | wrong, in 2.4 s | wrong, in 4.8 s |

"Wrong" is an error of at least 100%, or NaN. Every other finished run was within 5e-15.

## What it shows

- **Gossip is out even with no corrupt device.** It did not reach 1e-6 within a cycle at any size. Farms are joined by
  few links, and mass crosses them slowly. A shorter interval could buy a small factor, at 900 kB a cycle already.
- **Flooding inputs is correct and simple, and linear in the mesh.** The median device sends 300 bytes for each device in
  the mesh. At 250 devices it takes less than three times the product's time, so a small mesh could live with it.
- **The tree is the lower bound, and close to one flood.** On `valley` it is just as fast and wrong, with no sign of it.
  Certificates and fault tolerance cost a factor of 2.1 to 2.8 in time against it: a certified aggregate is 15 times
  the size of a bare sum at every hop, and each level waits for votes.
- **Routing saves bytes, and little time.** The median device sends a quarter to a third of what it sends under flooded
  zones, and that stays flat with size. On `calm` routing is 12 to 29% faster. On `valley` at 4,000 the two are equal:
  corrupt devices cost the routed design 3.2 s and the flooded one 1.6 s. A flood already takes every path, so it has no
  detour to find; the two changes were not separated from the cost of the longer census.
- The busiest device gains least from routing (20 to 45%), since routes concentrate on the same relays.

## Choice

Routed zones. Three stages of flooded zones would send about 110 kB from the median device at 4,000, against a budget of
60 kB. If bytes did not matter, flooded zones would be the better design: nearly as fast, with no routes, detours or
end-to-end retries.

## A wrong first result

The first run showed the product with an error of 6e-4 on `valley`. The reference was at fault: it assumed which corrupt
devices the product leaves out. The product may count a corrupt device's intact record or exclude the device, so the
reference now follows the answer's list, and accepts only corrupt devices on it.

Not tried: other seeds for these tables, other update intervals for push-sum, and higher link priorities for flooded
aggregates.
