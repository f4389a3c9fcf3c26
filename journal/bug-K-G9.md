# The test of a wiped member of two had been loosened

**Partly open.** Found by a model's review of the tests' history.

After failing runs, the test lost its acknowledged input, and then its limit of 5 s.

The first form is back as `a_needed_member_with_an_empty_disk_gets_its_acknowledged_input`, and passes. The limit of 5 s is back as `known_issue_a_needed_member_with_an_empty_disk_settles_within_five_seconds`:
the mesh settles 1.6 s after the wipe of one device, and 9.3 s after that of the other. That is within the promised 30 s. The cause of the difference was not traced.
