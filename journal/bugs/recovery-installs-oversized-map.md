# A recovery order installed a map of any size

**Found by** a model that tested roles and input on real processes.

**Symptom.** During a short loss of quorum, an operator installed a map with two hosts of almost 12 MiB. It spread abroad,
where no new client could connect.

**Cause.** Only the number of revocations in `map_json` was limited, and the checks of addresses skip removed nodes.

**Fix.** `TopologyRules.validateMap` checks the version,
the name and host of every node, the former names of regions, their counts, and
the revocations after the merge.

**Tests.** `RevocationTest.refusesARecoveryMapWithAnOversizedHostOfARemovedNode`.

**Cost.** None.
