# Each interrupted extraction left a copy of the executable

Found by a model's review.

**Cause.** An executable is extracted into a named temporary file, which a kill leaves behind. Every start extracted again, so repeated power failures could fill the disk.

**Fix.** Opening the store removes the temporary files, under the data directory's lock.

**Test.** `a_start_removes_the_temporary_files_of_an_interrupted_extraction_or_switch`, which failed before.
