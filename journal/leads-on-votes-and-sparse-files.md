# Two suspected losses that did not reproduce

A model that read the code named both. Neither needed a change.

## `Election.recordVote` never removes a trusted vote

A replica loses trust in three ways, and each ends its vote elsewhere:

| Event | What ends the vote |
|---|---|
| A start on an untrusted disk, or `Shard.distrustDisk` | A new session. The candidate calls `Election.resetSession` before it accepts a message of it. |
| A recovery plan | A new incarnation. The candidate accepts its messages only after it has run the plan too, which cancels the campaign. |
| The candidate's own loss | `RaftGroup.distrust` cancels the campaign. |

A candidate that is cut off from the voter keeps the vote for the rest of its phase, at most 1 s. The voter cannot be trusted again without
the term of every other voter, so it cannot act below that vote. It does not wait for a candidate that it does not know as a voter. There,
the bound is time: within that second, a new process would have to start, wait 400 ms, and copy a new leader's log.

`joint_consensus_voter_becomes_untrusted.txt` shows the first row, and fails if `resetSession` keeps the vote.

## `FileDisk.reserveFile` takes a file of full size as allocated

A copy can make a file sparse. The only existing files that reach `reserveFile` are spare segments, and every open overwrites
those, which allocates them. `SegmentStoreFileTest.openAllocatesSpareThatCopyHasMadeSparse` shows that.

A log segment [could stay sparse](bugs/sparse-log-segments.md).
