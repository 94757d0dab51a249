# After a move from fast clocks, backups answered with an old state

**Found by** a model that reproduced the known issues, on real processes.

**Symptom.** One customer arrived from a jurisdiction whose clocks had been an hour fast. `backup export --at` then lacked another customer's
write from 2 s before that time, and exited with 0.

**Cause.** The shard must adopt the arrival's time, so all writes of the next hour are dated after that hour. `--at` compared a wall time with them.

**Fix.** A feed page for a backup has the node's wall time. If a window's end is more than 2 s ahead of that and of its start, the agent stores
the skipped period, and refuses a time in it that a user has chosen. The error names both ends. The agent's own clock was rejected as evidence,
since one wrong clock would then make intact history unreadable. All new fields are optional, so nothing is gated.

**Cost.** The refused period starts at the agent's previous window, so it includes an absence of the agent before the jump.

**Second fix.** That missed jumps below 2 s, their last second, and those during an absence of the agent. Each shard now notes in memory where its counter skips a period more than 1 s ahead of the
median and the local clock, and answers each poll of an agent with up to 16 such periods. Any node that has kept running tells a returning agent. The first check remains for a jump that no running process has seen.

**Limit.** A wall time is still compared with commit times, and can give an older state, in these cases: the lead is below 1 s, by which correct clocks may differ; the time is within 50 ms of a commit time that is ahead,
where it may be a restore point; or all nodes have restarted, and the clocks have caught up before the agent returns. If the jurisdiction's own clocks are all fast, no process there can know that.

**Failed attempt for the jurisdiction's own clocks.** Each shard reported a forward step of its stable median against its monotonic clock as a jump. `returnsNoOldStateWhileOwnClocksAreFast` then passed, but it was undone for two reasons.
One suspended machine sees the same step, and made the agent refuse 22 s of intact history (`TimeJumpTest.acceptsWallTimeDuringSuspensionOfOneNode`). And a time after the skipped period still gave an older state
(`returnsNoOldStateWhileOwnClocksStayFast`, expected to fail). No fix is possible for that: every process sees the same as after the correction of slow clocks, where that answer is right.

**Tests.** `TimeJumpTest`, and the tests named `returnsNoOldState*` in `BackupCoverageTest`. Three failed before the second fix, and `returnsNoOldStateWhileOwnClocksAreFast` is expected to fail.
