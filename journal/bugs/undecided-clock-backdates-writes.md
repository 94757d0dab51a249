# While the clocks are undecided, a backup gets writes from after its time

**Found by** a model that tested the fix of [wrong clocks beside a silent region](wrong-clock-beside-silent-region.md), on real processes.

**Symptom.** One region was down, and the other two had restarted, one with a clock that was 120 s slow. `backup export --at` later returned a write
that was sent 10 s after that time, without a warning.

**Cause.** Without a reference, commit times follow the slower of two clocks. With conflicting references, they follow the leader's own.
Nothing records that they were uncertain.

**Failed attempt.** `readCommitMicros` used the faster clock while undecided. The test below then passed, but `TwoClocksTest` violated `COMMIT_TIME`:
one fast clock moved the commit times ahead. That cannot be undone, and spreads to other shards and jurisdictions.

**Rejected by reasoning.** Refusing all writes breaks the promise that writes never depend on a clock. A stored reference is useless after a restart,
since no clock measures the downtime reliably. A flag in the feed's pages misses an agent that is down meanwhile, as it is in the test.

**Fix.** An undecided leader notes the period between its two clocks in memory, and reports it [like a jump](commit-times-ahead-of-backup-time.md) in each answer to an agent's poll, so an agent
that was down learns it too. The agent refuses a time in it, except its newest restore point. No entry changes, so nothing is gated.

**Cost.** The states of that period stay unreadable, even if the right clock has dated them. The period is forgotten if those leaders restart before the agent returns.

**Test.** `BackupCoverageTest.returnsNoLaterWriteAfterUndecidedClocks` failed before.
