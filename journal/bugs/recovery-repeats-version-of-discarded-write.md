# A recovery gives one version to two values

**Found by** a model that recorded histories on real processes.

**Symptom.** An isolated leader logs `balance=10` as version 2. Its successor acknowledges `balance=500` as version 2, and both of
its disks are lost. After `region recover`, 10 is served as version 2, and the conditional write of a caller that had read 500 succeeds.

**Cause.** The recovery commits the end of the surviving log with its versions. It raises only the header's version, not those of the records.

**Attempts.** No disk shows whether such a write was acknowledged or discarded.

| Option | Result |
|---|---|
| A leader's first change skips versions, by its sequence offset of 65,536 times its term | Built. The test then passes, as do 84 others, but it is unsafe by calculation. The skips add up: after about 17,500 terms, or 150,000 re-homes in term 1,000, versions pass the next incarnation's floor of 10^13, and a recovery repeats them. One skip in term 1,000 also uses 3.6 hours of the wall clock's 5,000 versions per second. |
| Skip a constant per term since the customer's last write | Not built. It bounds the sum, but needs that term in every stored header, and the simulator's `LoggedWrites` finds a write's parent by consecutive versions. |
| Skip 65,536 + 64 × term, and admit 64 proposals until that skip commits | Chosen. It needs no stored state. In term 1,000, 7 million skips fit into the 10^12 versions that each incarnation keeps free. |
| Drop the uncommitted writes | Rejected by reasoning: it loses acknowledged writes that a recovery keeps today. |
| Give them new versions | Rejected by reasoning: after a restart, every write since the checkpoint is uncommitted. Acknowledged writes would change their versions, and differ from their stored results. |

**Proof.** If the deposed leader's own skip was committed, its discarded versions are within `maxPendingRequests` of the successor's base, and
`ShardSettings` bounds that below 65,536. Otherwise they lie in the 64 versions of its term.

**Details.** The prototype also skipped for a frozen customer. By reasoning, that loses writes: a recovery prefers the copy with the higher
version, so a restored frozen source would outrank a destination that had taken writes. The skip saturates below the next floor, where writes are
refused. Each skip uses 13 s of the wall-clock offset, which matters only if a recovery number is used twice.

**Tests.** `DiscardedEntryRecoveryTest`, `FloorsTest`.
