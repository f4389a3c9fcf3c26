# Scaled drains got a valid range of zero width

Found by a model tester (`mf_one.py 4`). The import succeeded, and its heads could never settle.

**Cause.** A drain within its `AUXDEPTHNAME` depth changes its conductance with any change of the head. The range allows for the loss of that whole conductance. If such drains are the only outlet, that error equals the tolerance, whatever the tolerance is.

**Fix.** The importer refuses the model, and names the cell and a remedy.

**Not done.** Such a drain loses only a part of its conductance, so some range is valid. Its bound differs with and without NEWTON, and would have to be combined with those of the other boundaries.

**Test.** `test_drains_that_leave_no_valid_range_are_refused`.
