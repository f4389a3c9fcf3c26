# Open: a later switch forgets a neighbor's former address

Found by a model tester on running agents with advanced clocks. A device was off while all addresses changed, and a second fleet change followed 95 minutes later. The device then stayed cut off until a neighbor restarted.

**Cause.** By a reading of the code, each switch rebuilds the [former addresses](bug-address_change_strands_device.md) from the manifests in memory, which expire after 90 minutes. Only a start reads the three files again.

No fix was tried, for lack of time, and there is no test.
