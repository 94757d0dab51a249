# While the clocks are undecided, a backup gets writes from after its time (open)

**Found by** a model that tested the fix of [wrong clocks beside a silent region](wrong-clock-beside-silent-region.md), on real processes.

**Symptom.** One region was down, and the other two had restarted, one with a clock that was 120 s slow. `backup export --at` later returned a write
that was sent 10 s after that time, without a warning.

**Cause.** Without a reference, commit times follow the slower of two clocks. With conflicting references, they follow the leader's own.
Nothing records that they were uncertain.

**Failed attempt.** `readCommitMicros` used the faster clock while undecided. The test below then passed, but `TwoClocksTest` violated `COMMIT_TIME`:
one fast clock moved the commit times ahead. That cannot be undone, and spreads to other shards and jurisdictions.

**Rejected by reasoning.** Refusing all writes breaks the promise that writes never depend on a clock. A stored reference is useless after a restart,
since no clock measures the downtime reliably. A flag in the feed's pages misses an agent that is down meanwhile, as it is in the test.

**Left to try.** An undecided leader logs both bounds in its entries, behind a feature level. The feed passes them on, and the agent refuses a wall time
between them, as `TimeJumps` does.

**Test.** `BackupCoverageTest.returnsNoLaterWriteAfterUndecidedClocks`, which is expected to fail.
