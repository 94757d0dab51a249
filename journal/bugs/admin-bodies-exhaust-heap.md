# Three admin requests exhausted the heap

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** Three concurrent bodies of 16 MB to `/v1/admin`, with millions of small objects, ended a node with a heap of 768
MiB.

**Cause.** The bodies were parsed without a limit on tokens or on concurrency, because `node add` sends the whole topology.

**Fix.** A body has at most 1,000,000 tokens, and all running requests share a budget of 1,250,000. `node add` and `region
replace` send the topology without its replicas, which would exceed that with many partitions.

Reading the code showed two more gaps. `RecordRecovery` stored any number of invented entries in the history, which a node
reads whole every 10 s; it now needs the current incarnation. The wait for the audit log had no timeout, so an abandoned
order could run when a hung disk resumed; it now ends after 5 s.

**Tests.** `CommandValidationTest.refusesAnAdminBodyWithTooManyTokensAndARecoveryThatNeverRan`.
