# On full disks, the steps of moves used up the logs' reserve

**Found by** a model that tested the core, as a lead in the code. Reproduced in the simulator only.

**Symptom.** 100 moves to a full jurisdiction were aborted, or 100 waiting moves cut over from a full one. The logs then had space only for votes and starts, and none for revocations.

**Cause.** The freeze, the destination's abort and its record of a settlement were proposed without a check of the log's space. Followers take such entries into their reserve.

**Fix.** A freeze and an abort each start an erasure, and are admitted like one. The settlement stops at the reserve, like a receipt. The source repeats its decisions anyway.
The commit, the thaw and the activation stay unchecked: requests wait for them, and the transfers in flight bound their number.

**Cost.** Those moves wait for space. They share the space of erasures and can use it up, as other erasures can. Stopping them earlier was rejected: the erasure of
a moving customer waits for its move.

**Tests.** The three tests of `FullDiskMoveTest` failed without their checks.
