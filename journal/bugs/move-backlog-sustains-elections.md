# A backlog of unfinished moves sustains elections

**Found by** a model that examined leads from reading the code. It saw elections begin at about 14,000 unfinished erasures
(`unfinished-moves-fill-heap.md`), but could not show their cause. That run was not repeated on real processes.

**Symptom.** In the simulator, with 3,000 unfinished erasures, a small header cache and reads of 1 ms, one restart began
elections that did not end. The sum of 21 groups' terms rose from 42 to 905 in 110 s, and 152 erasures finished.

**Cause.** For each leadership that it gained, a shard read the headers of all unfinished moves of the partition in one step
(`MoveDriver.resume`). Evicted headers come from the disk, so the shard blocked for up to 6.5 s and lost its leases. Its
successor then did the same. `Eraser.tick` likewise read the header of every waiting job, for up to 1 s.

**Fix.** Both read one header per step of a background task.

**Test.** `MoveBacklogTest`. Simulated reads took no time, so no seed could show this. A scripted test can now set
`Machine.readLatencyNanos`.

**Failed attempts.** A first model of slow reads paused the machine after each task, with a clock that stood still during it.
The scheduler then overran its slices, which it does not do on a real clock. With the eraser's task in the class of the moves, it got
one step per round of 3,000 tasks, and one erasure finished every two seconds.

**Cost.** After a takeover with a backlog, a frozen customer's move resumes only when the scan reaches it. The replay after a restart
still blocks for up to 0.6 s at a time in this test, which causes elections for a few seconds.
