# With one region down, a node trusted its own drifting or stopped clock

**Found by** a model that tested the fix of [wrong clocks beside a silent region](wrong-clock-beside-silent-region.md), on real processes.

**Symptom.** With both clocks of one machine 8% fast, a time to live of 60 s ended 4 s early. After both had stood still for 20 s, a quorum read
returned a record 10 s after its deadline, and a new record was deleted 15 s early.

**Cause.** The reference is an offset from the monotonic clock, so it confirms a wall clock that errs together with that one. A node read its
peer's reference only if its own fitted neither clock. Each of the two nodes thus selected its own clock.

**Fix.** `MedianClock` is undecided while a peer's reference of the last 2 s selects the other clock. Records are then deleted by the slower clock,
and a request that depends on the difference is refused.

**Cost.** Those requests are `unavailable` until the clocks agree or the node hears the third region. By the code, heartbeats that are delayed by more
than 1 s have the same effect while a region is silent, since they look like a stopped clock.

**Limit.** If the node with the correct clock restarts, only the wrong reference remains, and both nodes follow it.

**Tests.** `MedianClockTest.boundsIncludeBothClocksIfTheyDriftApart` and `staysUndecidedWhileReferencesOfPeersConflict`, and
`TwoClocksTest.refusesDeadlinesAfterSuspensionOfLeader`. `TwoClocksTest.servesNoExpiredRecordAfterSuspensionOfLeaderAndRestartOfPeer` shows the limit,
and is expected to fail.
