# An agent without a free inode stops erasing

**Found by** a model that tested the fixes for full agents.

**Symptom.** The agent reported `up`, and erasures waited for it without an end.

**Cause.** The store measured only free bytes. It went on reading the feed, and filled the spare segments that erasures need, because it could create no further one.

**Fix.** `FileDisk` counts each free inode as one segment, like each free descriptor. So the volume is full before the spares are used. That holds for the nodes' logs and stores too.

**Cost.** One more `statvfs` per measurement of the free space.

**Tests.** `FreeInodeTest` fails without the fix. `FullAgentErasureTest.reportsProblemAndErasesWithoutFreeInode` runs an agent on a simulated disk that reports its space in the same way.
