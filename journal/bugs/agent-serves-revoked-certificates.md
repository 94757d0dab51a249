# A backup agent served revoked certificates

**Found by** two models that tested roles and the replacement of a region.

**Symptom.** A restarted agent gave records to an `admin` who had been revoked meanwhile. After `region replace`, an agent of that region stopped its backup,
and gave all records to the removed nodes' certificates for good.

**Cause.** The agent judged callers by its stored map. In the second case the nodes refused its own certificate, so it never got a newer one.

**Fix.** `AgentAuthorizer` asks the nodes for their map, and serves users only once two regions have answered. The first version trusted one node, and a model that
tested it showed that an agent and a node which return together admit the user. Until then, it serves the nodes of the stored map,
because `backup seed` runs then. If the nodes refuse its certificate, it serves nobody; that also covers an agent that 0.4.0 has cut off.
`region replace` is refused while the region has an active agent. Keeping that agent's certificate valid was rejected: the lost region's keys may be in other hands.

**Cost.** The agent makes one handshake per node every 10 s. After a restart without any node, `backup verify` is `unavailable`. An agent that outlives its
region must be replaced, which discards its history. A node that was removed while the agent was down can still seed from it while no node answers.

The second version counted a node on an empty disk as a region, so that node and one that had missed the revocation admitted the user (`OutdatedMapAgentIT`). The handshake
now says whether the node has a trusted replica, and the agent applies the nodes' own rule: two trusted regions, or all three. A node of 0.4.0 does not say it, and counts as trusted.
That test then showed a second cause: `cert revoke` returned when only the catalog had the revocation, so nodes that were killed at once restarted without it in their maps.
The command now waits up to 10 s for the reachable nodes to store it.

**Test.** `BackupAccessIT.restartedAgentServesOnlyNodesUntilItKnowsTheRevocations`, `agentThatTheNodesRefuseServesNobody` and
`MapEditsTest.refusesReplacementOfRegionWithActiveBackupAgent`.
