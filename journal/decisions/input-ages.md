# An age is an upper bound, and is never corrected

## The problem

Up to 0.4.0 the log tried to keep each input's true age across steps of the clocks. The proposer measured a step on its monotonic clock, a round of its own decided it, and tables and devices moved their dates.
That was right only if the proposer had run across the step. Seven tests were expected to fail, and [the clock bugs](../bugs/clocks/) show that most fixes opened another history.

The reason is that two histories can look the same. All devices restart and their clocks then step forward by L; or the power is off for L, and saved clocks are then corrected.
The inputs are fresh in the first and old in the second, and every disk, message and clock reading is equal. A rule can only choose which error it makes.

## Options

An abstract model ran 3,000 random histories of one device with outages, restarts and partitions.

| option | expired inputs that counted | fresh inputs that expired |
| --- | --- | --- |
| Count the age in decided cycles, with correct clocks | 21% | 0 |
| Upper bound, with correct clocks | 0 | 0.3% |
| Upper bound, with frequent steps | 0.008% | 8% |

Counting cycles needs no clock, but a night without power adds nothing to it. Measuring more steps cannot tell the two histories above apart.
I chose the upper bound: an early expiry is listed in the answer and ends with the next reading, whereas a stale reading allocates water and nobody sees it. [The protocol](../../docs/internals/clocks.md#input-ages) states the rules.

## What the model did not show

**A record waits.** In the model, a record reaches its table at once, so the date is the batch's time minus the record's age. In the product it waits at the leader for up to a window, and for any time if that leader is paused.
That plain rule would have extended inputs under correct clocks (`a_record_that_waits_for_its_batch_loses_no_age`). I considered three remedies, by reasoning only.

| remedy | drawback |
| --- | --- |
| The leader states how long it has held each record. | It costs bytes for each record, and misses the time in links and in paused processes. |
| The earlier of that date and the device's own. | A device that boots in 1970 loses its reading. |
| The same, but a device's date counts without limit only if a poll has confirmed its clock. | An unchecked wrong clock costs a window and two round timeouts of age. |

I took the third. It also made the wait of a new input for a clock poll unnecessary.

At first, a device signed a record with an unchecked clock again only while it could reach the council, to keep a cut-off side silent. One seed of `clocks::random_ages` then counted an input for 622 s of 600 under correct clocks.
A restarted device had been cut off, and when its link returned, a batch took a record that had waited at its leader for 40 s. It now signs again after every round timeout (`an_input_ages_while_its_restarted_device_is_cut_off`).

**A site's clocks can be wrong together.** Its members are adjacent, and the batch's time now dates inputs. So they poll before their first signature and after a jump.
For the same reason, the root accepts a time that voids all dates only if its own time has gone back.

**Clocks that step back return to used cycles,** which get no scheduled round. Without new readings, the next round came only after the clocks had passed the log's time again, and saw no step. The proposer therefore starts one.

**A cut-off device must store its time.** My first version stored the log's time only with an outcome or a submission. A device that was cut off for 12 minutes and restarted twice then dated a new reading 12 minutes early
(`saved_clocks_do_not_backdate_the_input_of_an_earlier_boot`). It now stores that time whenever it has advanced by half a period and a sixteenth of `max_input_age`.

## The absence clock

Adding the time between a decision and the next proposal loses each round's latency, and all time if rounds follow within a second. A tolerance on each increment would let a corrupt proposer gain it in every round.
So a member keeps one origin for as long as the decisions agree with its own measurement. A proposer whose draft fails discards its measurement, since the other members may have restarted.

## Three histories that still counted an input too long

A model tester reproduced each in the simulator, and each now has a test in `clocks::expiry`.

**A backward step that is shorter than the time since the latest round** extended every input by its length, up to a period. Release 0.4.0 had handled it.

| option | result |
| --- | --- |
| Decide the step's length, and move the dates. | That is the mechanism that failed. |
| State the measured time in an ordinary round. | Its summaries exist by then, so that round, which may be the binding one, would still count expired inputs. |
| A round of its own decides only that the next one voids the dates. | Chosen. It needs no length, and ordinary rounds keep their bytes. |

The price is the rule's usual one: the inputs expire early, and are listed. A member polls before it endorses, or the wrong clocks around the root could expire all inputs.
It discounts a thousandth of its monotonic time, so that drift during a long stall shows no step.
I expected a restart of the proposer to hide the step, but a later proposer has measured it, and takes its turn.

**A record with an unchecked clock waited at its leader** for three minutes, after its device had stopped. The site took the wait for a clock error, although all clocks were right.
Trusting the device's date would expire the fresh reading of a device with a saved clock. So the leader drops such a record in time. That input was never acknowledged, and stays on its disk.

**An epoch forgot which dates were void,** since three of nine council members cannot attest the log's time. Voiding all dates in that case would expire fresh inputs under correct clocks.
The migration therefore takes the strictest of the reported clocks. A corrupt reporter can then expire all inputs once, and can revive none.

## A refused input was dated twice

On real agents, a device stored a reading before it knew any round, a plan refused that reading, and the device restarted. When the next plan accepted it again, the site dated it by the disk, which had no date, so it expired after 160 s of an hour.
The entry now keeps its date if that is valid and the later one (`a_refused_input_keeps_its_date_across_a_restart_of_its_device`).

## What remains

- A step that too few root members have measured because they restarted. [Others now move the dates](measured-steps.md). Nobody can tell that proposer's claim from a corrupt one's.
- A record with an unchecked clock that waits on its way to the leader, as in a paused relay.
