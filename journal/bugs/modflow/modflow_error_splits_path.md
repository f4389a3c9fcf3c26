# A MODFLOW error names a file with a space in it

**Fixed.** It showed when the Python tests first ran in parallel, which makes their paths longer.

**Symptom.** The error for a missing `absent.txt` named `a bsent.txt`.

**Cause.** MODFLOW breaks a word that is longer than a line of its report, and the importer joined all lines with a space.

**Fix.** A word that fills its line is joined to the next without one.

**Test.** `test_invalid_files_are_refused_with_the_cause`, which shows it only with the path lengths of a parallel run.

**Cost.** A path that ends just at the end of a line is joined to the next word.
