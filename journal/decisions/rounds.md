# Rounds, restarts and absence

> Describes deleted code: the first protocol. Successor: [one-log.md](one-log.md) and [recovery.md](recovery.md).

## Starting a round without a start certificate

A start certificate of its own would cost a vote exchange in every cell before any record could leave, about 0.5 s on the
critical path. But every certified aggregate already contains an honest witness who was in that round. So:

- Any certificate of round r takes a device to r. It is stored, and shown to a neighbor that restarts.
- A device enters r+1 on its own only while it holds a certificate of r, so nobody is more than one round ahead of a proof.
- A scheduled start needs no signature, but a device follows at most one in half a period. An early start is a signed request with
  a budget for each device.
- The requester enters only when a neighbor returns its request. A device that enters alone would be partial for a whole cycle.

An input acknowledged 2 ms after the scheduled start would force a second round, and with 4,000 devices and a 3 ms write that
happens in about half of all cycles. The record is therefore signed on the state that is being written, in the same write, and the
schedule waits 100 ms beyond the input window.

## A restarted device never signs twice for one round

A device cannot tell that its disk is old. If it signed a second record for a running round, with another input, it could compute
its share from one record while the mesh counted the other. So after a start it uses only a record that it finds: on its disk, at a
neighbor, or at its cell's witnesses. Failing that, it requests a new round.

Two gaps remained on paper. A neighbor may be down during the catch-up, or may have restarted too. The device then flags its records
as rejoining, and settles only if the census lists it as such. A census also lists the devices of which it saw two records.

The flag cost more than expected: after all devices boot together, a scattered part of them carried it, which added 160 B to the
flooded census of the first cycle (an estimated 0.8 s). It now ends once every neighbor has been connected for 100 hop times. (At 200 hop times of a
50 kbit/s radio, the first round still listed all 4,000 devices, and its census took minutes to flood.)

Equivocation is judged by a random nonce for each boot, not by the incarnation: a wiped device whose clock restarts at 1970 can
reuse an incarnation, and would have proved itself corrupt.

## Extra rounds after restarts

`storm` at 4,000 devices took up to 42.5 s after its last fault. A trace of every request for a round, on seeds 41 to 43, showed three causes.

| cause | change | effect |
| --- | --- | --- |
| A restarted root witness asked for a new round at the first census with a quorum, to start the absence timeout, while late devices were still being counted. | It waits until the census has not improved for two sweep times, or a tenth of `absence_timeout`. | seed 41, cycle 1: 28.2 to 19.4 s |
| A wiped device behind a wiped neighbor got no reply to its one fetch, and signed the next round without its input. The witnesses refused that record, which cost a third round. | It fetches twice, witnesses also answer from the previous round, and it signs nothing while it waits. | seed 41, cycle 2: 42.1 to 17.7 s |
| A request took 6.6 and 7.6 s to cross the mesh. | It is sent redundantly, as roots are. | 4.3 and 5.0 s |

Those figures flattered the fixes: after other changes had shifted its timing, seed 41 took 47 and 42 s, with three rounds in each cycle.

| cause | change |
| --- | --- |
| The root's site was cut off, and far devices reached their stall timeout just as the first census was on its way. | Without any census, a device waits two stall timeouts before it asks for a round. |
| Both fetches were lost, and the device asked for a round although the running one counted it. | A witness without the record says so. Until one does, the device fetches up to four times. |
| That request stopped at the bridges to farms that had an accepted census, for up to 20 s. | A device that a certificate pulls into a round passes the proof on. |
| Restarted devices that were pulled in that way could not sign. | They may, marked as rejoining, if a neighbor that had not restarted was in the round before. |
| On seeds 2 and 4, the new round began while a device was still catching up, so it could not sign: 42 and 40 s. | It may, marked, if such a neighbor's hello to this boot named the round before: 23 and 22 s. |

The longer search at first made reachable devices absent (seeds 101958 and 102555 of the fault search). A device that a census with a quorum misses
therefore neither repeats its fetch nor defers its record, and the timeout ignores the measured hop time, which a pause inflates.

On seeds 1 to 5 and 41 to 45, the cycle with crashes and pauses then took 12 to 21 s, and the one with lost disks 13 to 29 s. Only seeds 2 and 4 ran with the
last change.

One extra round remains in most seeds. A device at the edge of a one-way partition signs a record that reaches nobody, and then loses its disk. No
copy of that record exists, and a second one might hold another input, so it needs a new round. Options that I did not build:

- Signing only after a neighbor has acknowledged the input adds a link's round trip to every round, and does not help if that neighbor is wiped too.
- Requesting without asking the witnesses saves 2 s, but every device that restarts in those 2 s finds the new round running and needs yet another.

## Leaving a round together

Each device decides by its own timers when to leave a round, and a device that has left no longer relays or witnesses it. In a dense mesh, two records of
the next round pull everyone along. On a chain a device has one neighbor ahead, and the fault search found halves that took turns waiting for each
other, for up to four stall timeouts.

| change | reason |
| --- | --- |
| Once a neighbor has left, the timeout starts at half its length. | It still doubles to the same cap, so a corrupt neighbor cannot starve a slow round. |
| A neighbor that joins the round counts as progress, once. | The devices ahead otherwise gave up just as the rest arrived. |
| Rounds that a catch-up passes through do not double the timeout, nor do failed censuses once one is accepted. | A restarted device had the longest timeout of all. |
| A device without a record of this boot leaves at once, unless the round is accepted and has a neighbor that did not restart. | Without the exception, two restarted neighbors ran ahead and the rest missed them for two minutes. |
| After an unfinished round, a census gets two retry intervals before its round may be left. | With the root's site dead, each round ended at its first census, before the senders could turn to its signers. |
| A request for a round is repeated. | Firmware had dropped it. |

I considered a start certificate that grows along the flood until it has two independent signers. It would make leaving exact, but the changes
above removed the failures without a new message.

## Acknowledging a parameter

A device acknowledged a quota just after its only neighbor died. It became absent, and rounds settled on the previous quota.

| option | verdict |
| --- | --- |
| Wait for one neighbor | Two devices are cut off almost as easily as one, and the neighbor may be corrupt. |
| Wait for a census that holds the parameter | Exact, but a parameter submitted at the start of the input window would wait 30 s for its reply. |
| Wait for the root's witnesses | Two crossings of half the mesh, and they can be cut off with the device. |
| **Wait for signed confirmations from nearby devices** | Chosen: one more than a quorum can do without, which is exact, capped at 12. |

The offer goes to twice as many devices as must confirm, so it waits for no slow one. Inputs and parameters have separate tickets, so an
input's reply does not wait behind a parameter's.

## Absence is decided at the root

If each cell decided who is absent, a cell that is cut off whole would have nobody to decide. If each device decided for itself, a
restarted one would wait five minutes while the others need it as a witness. The root's witnesses therefore track how long each
device has been missing from censuses that have a quorum, and certify the acceptance. Any gap in the censuses restarts their clocks.

`absence_timeout = "20s"` is shorter than a reachable device may need to find a new site on 4,000 devices, so the wait is never
less than the stall timeout.

## A census that improves late

Aggregates are ranked by the evidence beneath them, and witnesses always sign a better one. I considered freezing a cell at its first
complete certificate, to spare the pipeline a restart. Two certificates can form at once, though, and then the root and the cell
disagree for ever. Instead, each sweep's query is a hash of the roots that it rests on, so a better census restarts exactly what
depends on it.

## When an agent stops acknowledging

At first an agent replied 202 as soon as all its links were silent, about 1.5 s into a partition. That is earlier than it must: the mesh
waits a whole `absence_timeout` for the input. It also made a busy client's last acknowledged input differ from the one that was sealed.
Silent links now count only once the last acknowledgment from any neighbor is half the timeout old. (Counting from the start of the silence
failed a test: an idle device notices the silence only when it sends.) A device that a census lists as missing still stops at once.

## The rejoin list again

For a while a device dropped the flag only after an accepted census. A fleet that boots with some devices dead has none for five minutes, so
in `outage` at 4,000 devices the second round listed everybody, with a nonce each. Its census took 53 s to flood, and the cycle 61 to 115 s. A
census with a quorum shows just as well that the device is not in an island, and now suffices.

It does not if the quorum itself lost its disks: the fault search then found two devices that settled on wrong shares (seed 145878). A mesh of up to 128
devices therefore never omits the flag, which costs at most 256 B in its first census.
