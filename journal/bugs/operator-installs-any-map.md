# An operator can install any map, and every client gets the secret

**Found by** models that read the code of maps and roles. Another reproduced both on real processes.

**Symptom.** With two of three nodes killed, role `operator` installed a map in which two nodes have one address, which an edit refuses. Role `app` receives the cluster secret in its first handshake.

**Cause.** `region recover` must install a map that the nodes have lost, and maps are not signed. Clients route by digests, which they compute with the secret, and all stored state is addressed by them.

**Status.** Open, and no fix was built. A check of addresses would refuse this map, but not an invented one with free addresses. That needs signed maps. A secret that clients lack, or that can change, needs another routing protocol or new digests.

**Tests.** `OperatorTrustIT`, both of whose tests are expected to fail.
