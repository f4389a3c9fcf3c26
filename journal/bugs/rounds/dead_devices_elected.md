# Repair gave the seats of dead members to other dead devices

A model tester found it on 64 agents. With one farm off, each roll call moved its four council seats to four other devices of that farm. Two further failures then stopped the rounds for good.

## Cause

Only current members were probed, so only they could count as failed. Every other dead device was a candidate, and the limit of four seats for a farm preferred the dead farm. The council also waited for two failures.

## Fix

The tester suggested passing over absent candidates. That would have let a corrupt leader, which can make a third of the mesh absent, steer the seats to its accomplices. The former defense, absence in two rounds plus the
leader's word, was also weak, since one roll call spans several rounds. So the evidence is now independent of the leader (`pipeline/root/failures.rs`):

- A device is unresponsive only if as many root members as endorse a proposal have each left three probes unanswered, and have signed that for this round.
- The selection depends only on those devices and on the dropped ones. If it picks an absent device, that committee stays as it is until the device has answered or is certified too.
- The first reachable member of each root probes, since either root may be unable to sign. One failed council member is replaced.
- Repaired roots stay disjoint, unless one would lack a quorum. They had shared up to 4 of 7 members.

## Tests

`resilience::committees::repair`: `the_seats_of_a_dead_farm_go_to_live_devices_once`, `repaired_roots_share_no_member` and `a_root_that_cannot_sign_is_repaired_although_its_first_member_runs` failed without the fix.
`a_leader_that_hides_devices_neither_evicts_them_nor_chooses_a_successor` guards the defense; it was written afterwards. The tester's script passes with and without its trigger.

## Failed attempts

Probing only the selected candidate found one dead device every 15 s, and a root took over two cycles of 60 s. The absent devices around a candidate are now probed with it, while the root still confirms the first failures.
Two more bytes in every `Endorse` request shifted three scripted tests, so the evidence is an `Option`.

## Cost

A replacement takes three probe timeouts instead of two, and as many again if a candidate is dead. Up to 16 root members probe the dead devices. A single failure now changes the council, which is a new draw. No stored format changes.
