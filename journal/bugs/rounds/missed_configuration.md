# Devices that missed a configuration could not verify their outcomes

Found in a [simulation of a tester's load](late_recoveries.md), where 24 of 60 devices settled up to 56 s after the last fault.

## Cause

The leader stored a decision with a new configuration, and restarted before it had flooded it. A restarted device counts what it has stored as flooded, so it passes on no other device's flood either.
The devices that the flood missed got outcomes that a new site member had signed, deferred them, and fetched them again and again.

## Fix

A device that is fetching an outcome asks the sender of one that it cannot verify for the configuration. Other devices still wait for the flood, which is cheaper.

## Test

`devices_that_a_flood_has_missed_fetch_the_configuration_of_an_outcome` drops every flood. Without the fix, its devices had not settled after 100 s. The case was not run on agent processes.

## Cost

A fetch and the decisions for each such device.
