# Lost devices that returned together bound a cycle again

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** Six of nine devices were declared lost in an epoch. They started together, linked to the epoch, and within seconds decided a binding round of the old manifest for a cycle that the epoch had bound: 5.1 m³ of a quota of 4.

**Cause.** A device voted under its manifest until its switch, about 32 s after it heard of the next one. A plain change waits for a quorum of the old council, which makes that safe. An epoch does not.

**Fix.** The signed header now holds the first version of the latest epoch, and a device votes no more once it has seen a header with an epoch that is later than its manifest. The content would be too slow: the header crosses 4,000 devices in 5 s, and the content takes 26 s. A roll call waits for devices behind a working link, so the header arrives first. A side with no link to the epoch cannot know of it, which the operator rules out when starting one.

**Rejected.** Stopping at any neighbor that runs a newer manifest. One restarted device would then silence its neighbors for the whole transfer of every change.

**Test.** `lost_devices_that_return_together_do_not_bind_the_cycle_of_their_epoch`. Its first version passed without the fix, since in a full mesh every lost device saw two switched neighbors and switched at once.

**Cost.** One to five bytes in the header of manifest format 4. An epoch that is handed to a working mesh stops its rounds from the header on, not from the switch.
