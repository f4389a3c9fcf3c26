# Open: three stops that only an operator or the next cycle ends

The project found these by reading. Each has a test that is expected to fail, and none of the fixes below was built.

## Six council members die before one is replaced

No fix keeps the council's stated tolerance. Take 16 members, of which 5 may be corrupt, and a rule by which 10 members decide or replace the other 6.
In a partition, one side has 5 honest members and the other 6, and the 5 corrupt ones talk to both. The first side's 10 members cannot tell that from the death of the 6, so they decide. The other side has 11, a quorum, and decides too.
A vote of the devices outside the council does not help: the side with the 11 decides without them. Each decision would need that vote, which is a further trip across the mesh in every round.

What can be had is a faster replacement of the first five. That takes three probes of the proposer and of three witnesses, and [starting those earlier gained nothing](../../decisions/failures-at-the-first-window.md#what-failed).

## The only holder of a decided table withholds it in a fleet change

The other 14 storing members are dead, so that device has the only copy of acknowledged inputs. If the log migration went on without it, the same would happen to an honest holder whose long replies a jammed link drops, and promise 1 would be lost.
The devices' own records are no substitute, since an absent device's input exists only in the table. So only the operator can declare the table lost.

## A corrupt leading proposer splits the votes on an iteration

A member signs one result, and a split of 6 and 10 has no quorum. A second attempt is safe only if the first cannot have succeeded, which needs the two votes and the locks of a decision.

| option | why not |
| --- | --- |
| The council decides the aggregate in a further round. | It adds 3 to 8 s and two durable votes to every iteration, against a fault that costs one cycle's heads and no water. |
| The stage falls back to `direct` after a split. | The corrupt proposer may hold a hidden certificate of the first result, so the round would have two. |
| A member signs only the aggregate that the site sends it itself. | The site certifies a second one when a unit commits twice or its leader changes, and the proposer can still show that one to some members. |

The allocation and all later rounds settle.
