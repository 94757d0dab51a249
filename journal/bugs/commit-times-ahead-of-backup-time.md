# After a move from fast clocks, backups answered with an old state

**Found by** a model that reproduced the known issues, on real processes.

**Symptom.** One customer arrived from a jurisdiction whose clocks had been an hour fast. `backup export --at` then lacked another customer's
write from 2 s before that time, and exited with 0.

**Cause.** The shard must adopt the arrival's time, so all writes of the next hour are dated after that hour. `--at` compared a wall time with them.

**Fix.** A feed page for a backup has the node's wall time. If a window's end is more than 2 s ahead of that and of its start, the agent stores
the skipped period, and refuses a time in it that a user has chosen. The error names both ends. The agent's own clock was rejected as evidence,
since one wrong clock would then make intact history unreadable. All new fields are optional, so nothing is gated.

**Cost.** The refused period starts at the agent's previous window, so it includes an absence of the agent before the jump.

**Limit.** A wall time is still compared with commit times, and can give an older state, in these cases: the jump is shorter than 2 s; the time is
in the jump's last second, or between its end and the moment at which the clocks pass the counter; the agent was absent or of 0.4.0 throughout;
or the jurisdiction's own clocks were fast when the agent read the jump. Exact answers need a wall time in every change.

**Tests.** `TimeJumpTest`. Expected to fail, in `BackupCoverageTest`: the four tests named `returnsNoOldState*`.
