# The test of a wiped member of two had been loosened

Found by a model's review of the tests' history.

After failing runs, the test lost its acknowledged input, and then its limit of 5 s.

The first form is back as `a_needed_member_with_an_empty_disk_gets_its_acknowledged_input`, and passes. The limit of 5 s is back as `a_needed_member_with_an_empty_disk_settles_within_five_seconds`.
At first the mesh took 1.6 s after the wipe of one device, and 9.3 s after that of the other. The test passes since [the neighbor sends its decision unasked](K-B3.md).
