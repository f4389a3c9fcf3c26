# The MODFLOW importer dropped a stress period

**Found by** a model tester, with hand-written input files.

**Symptom.** If `BEGIN PERIOD` followed `END PERIOD` without an empty line, the period was lost, and heads settled 6.6 m off. `measure_error_m` reported 2e-11 m.

**Cause.** The importer parsed the model with flopy and wrote it again. flopy's list reader consumes the line after `END`. The error was measured on the same rewritten copy, so no loss in that round trip could show.

**Fix.** Only MODFLOW parses data. `input_files.py` follows the references from `mfsim.nam` (name files, `FILEIN`, `OPEN/CLOSE`), and holds each file in memory. The copy differs in these:

- every input path points into the copy, and every output path to a new file in it;
- the flow model has no OC package, and one more WEL package, last in its name file;
- `OUTER_MAXIMUM` is higher, and XT3D `RHS` and explicit ghost nodes are implicit, as before.

The grid, the units and the package names are read from the library. flopy only finds the cell of a point.

That also admits valid models that were refused, mostly with a raw exception: repeat counts, `D` exponents, `//` and Latin-1 comments, `READARRAYGRID`, TDIS by `OPEN/CLOSE`, auxiliary time-array series,
and models in subdirectories. Paths resolve from the simulation's directory, as in mf6.

**Rejected.** Copying the whole directory misses inputs outside it, copies old results, and leaves absolute output paths in place.

**Test.** `test_the_import_matches_mf6_on_the_original_files` in python/tests/test_modflow_files.py compares with the mf6 program on the untouched files. 13 of its 14 cases failed or hung before the fix.
The tester's script now settles on mf6's heads to 4 decimals.

**Cost.** One more start of the library for the grid. A model in a subdirectory whose paths only flopy could resolve is now refused, as mf6 refuses it.
