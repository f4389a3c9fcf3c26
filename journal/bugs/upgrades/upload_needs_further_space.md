# `stage-release` needed more space than the radio

Found by a model tester (`stage_release_space.py`). A device with the free space that the guide asks for refused an upload with "16384 more bytes do not fit", and took the same release from its neighbors.

**Cause.** The upload stayed on the disk while the store copied its blocks and extracted the executable.

**Fix.** The store moves the blocks. It copies the last one first and truncates the upload after each, and then verifies the chain of hashes as after a restart.
Deleting the upload before the extraction would not suffice for a release with several targets, whose file is larger than one executable. Punching holes needs support by the file system.

**Test.** `an_upload_needs_only_the_space_of_the_release_file_and_its_executable`. The tests' uploads are now files on the device's disk.
