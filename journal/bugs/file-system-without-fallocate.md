# Nodes exited on a file system without fallocate

**Found by** a model that tested hosts and deployments.

**Symptom.** On ext4 without extents, all three nodes exited after 27 MiB of writes with `Cannot allocate ...: Bad file
descriptor`.

**Cause.** The C library emulates `posix_fallocate` there, and reads the blocks that exist. The file was open for
writing only, so the second reservation of a spare segment failed.

**Fix.** `SystemCalls` opens the file for reading and writing.

**Test.** `RestrictedHostTest.reservesAFileTwiceWithoutFallocate`.
