# Which links a device with too many neighbors keeps

A model tester gave the planner a mast that hears 18 devices of a ring and one device of a farm, with three more links of 97% loss between the farm and the ring. The plan dropped the farm's good link, and kept the three.

The pruning built three spanning forests, and raised a degree limit in four steps within each. Links between devices under the limit came first whatever their cost, and every link of one step came before any of the next.
So a link that delivers 3% of its frames won against a good one as soon as the mast had four.

| option | judgment |
| --- | --- |
| Sort by cost alone. | The mast fills with 16 ring links that have alternatives, and the farm is cut off. |
| Tiers of cost, with the degree steps inside each tier. | Two links on either side of a tier's boundary are treated as if they were far apart. |
| Delete the link with the cheapest detour, repeatedly. | The right objective, but a path search for each of up to millions of surveyed links. |
| **Multiply a link's cost by 1 to 2.5 as its device fills up, and repair the first forest by exchanges.** | Chosen. |

The factors alone were not enough: if the ring's own links cost over 2.5 times the mast's, the mast still fills before the farm's link has its turn. So the first forest may exceed the limit at a factor of 3.
A device over the limit then gives up the links whose subtrees are cheapest to join elsewhere. This is a local search, since a spanning tree under a degree limit is NP-hard. The unit test runs five ratios of the costs.
