# On full disks, reads used up the logs' reserve

**Found by** a model that tested the core, on real processes.

**Symptom.** About 6,400 customers were read from another region while the volumes were full. Erasures and revocations then failed, and in one run all groups lost their leaders.

**Cause.** The automatic re-home was proposed without a check of the free space. Followers take such an entry into their reserve.

**Fix.** It needs the space of a write, and stops with the expiry sweeper.

**Test.** `HomeFollowingTest.readsMoveNoHomeOnFullDisks` failed without the fix.

The steps of moves [lacked such a check too](moves-use-up-log-reserve.md).
