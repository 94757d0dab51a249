# Operator commands trusted the first node

**Found by** models that tested network faults and full disks on real processes.

**Symptom.** With one region cut off, `status` reported a serving jurisdiction as down. Then, and when the first node's disk
was full, `cert revoke` and `node add` failed.

**Cause.** The isolated node answered at once, and `AdminClient` waited only 500 ms for a better answer, while the surveys of
the others waited seconds for that node. Any refusal ended the command.

**Fix.** After a negative answer, the command waits for the others for longer than a survey can take. After `unavailable` or
`overloaded` it asks the next node, for up to 25 s; every admin request can be repeated safely.

**Cost.** If a jurisdiction is really down and has silent nodes, `status` and the console take about 5 s longer. Without a
catalog, a change fails after 30 s instead of 15 s.

**Tests.** `AdminFailoverIT.prefersALateStatusToThatOfAPartitionedNode` and
`revokesUserWhileTheFirstNodeCannotWriteItsAuditLog`.
