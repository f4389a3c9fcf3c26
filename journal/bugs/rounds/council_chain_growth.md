# Every change of the council stayed in every device's state

A model tester found it on 60 agents with one farm off: [the council changed in every cycle](dead_devices_elected.md), by 960 bytes each time, until no device could write.

## Cause

An empty disk verifies the current council through the decisions that changed it. The chain was pruned only when the planned council returned, which one dead member prevents.

## Fix

A device accepts a decision with a quorum of any council that it knows. So a proof of more than 5 decisions is shortened by having the earliest council that still has a quorum sign one of its later decisions again.
A member signs only a decision that it holds, so this assumes nothing new, needs no write, and yields an ordinary certificate: states and ledgers keep their formats. A council that recurs is kept once.

Neighbors fetch a shorter proof from each other, from the manifest on. So does a device that cannot verify a decision, since two devices may have dropped different links.
The proof has at most 5 decisions, plus one for each earlier council in it that has no quorum left. That depends on the devices that are down, not on the number of changes.

## Test

`resilience::committees::chain::the_state_stays_bounded_while_planned_council_members_are_dead`: without the fix, 40 changes took the state from 11,546 to 50,299 bytes. It also covers a first council without a quorum, wiped disks,
a device that missed every change, and the ledger's verification of each cycle. The tester's script passes with and without its trigger.

## Rejected

Six countersignatures would include an honest one and outlast more deaths, but six former members could then mislead an empty disk, where it takes eleven now. Flooding the certificate would not reach a device that is off.
The proof's length in every hello cost a byte on all links and shifted four scripted tests, so only some hellos state it.

## Cost

One request to 16 devices and three decisions to each device, about every third change of the council.

## The script after the new placement

Once committees were spread, the script's default mesh had no farm with two council members whose loss leaves a quorum, so it ended with a set-up error. So did its seeds 2 and 4. With seeds 3 and 5 it ran, and passed: no change of the council in 20 cycles.
