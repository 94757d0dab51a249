# A discarded joint membership kept two replicas distrusted for ever

**Found by** the simulator, in a run with a drain, a replaced disk and copied directories.

**Symptom.** A voter and the target of a replica move in another region both stayed `recovering`, beside a leader and a
trusted quorum. The drain never ended, and the partition would not have survived the loss of a region. `region recover` saw no need to run.

**Cause.** The leader had proposed the joint membership and lost that entry in a power cut, so only the target had it. A distrusted
replica took the newest membership that anyone reported, and waited for trusted answers from all its voters. So the voter
waited for the target, and the target, which accepts no entries before then, waited for the voter.

**Fix.** The answers also suffice if all other voters of some membership are trusted, and none has a later one. A later
one cannot be committed then, and every quorum of an uncommitted joint membership includes one of those voters.

**Test.** The Raft script `untrusted_replicas_recover_despite_discarded_membership`. Its first version passed without the fix: the target's
answer must arrive before the second trusted one.

**Cost.** None.
