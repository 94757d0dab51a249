# Waiting purges make the nodes refuse erasures

**Found by** a model that tested a backup agent with a full volume.

**Symptom.** After about 16,400 purges, which waited for that agent, an erasure got `overloaded`.

**Cause.** Purges and erasures shared the leader's limit of unfinished moves, and the agent's limit of jobs.

**Fix.** Purges have their own limit in both. So have the moves that wait for the backup of one destination.

**Cost.** A shard refuses purges at a quarter of the former number. Each of these limits can add a quarter to the heap that unfinished moves take.

**Test.** `FullAgentErasureTest.acceptsErasureWhilePurgesWait` fails without the fix.
