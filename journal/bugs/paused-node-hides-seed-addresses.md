# A paused node hid the other addresses of an endpoint

**Found by** a model that tested hosts and deployments.

**Symptom.** With one endpoint name for three nodes and the first of them paused, `build` failed with `no handshake
within 10000 ms`.

**Cause.** The next address was tried only after a failed TCP connect, and the kernel of a paused process accepts
connections.

**Fix.** `Connector.describeCluster` starts one handshake per address, and the first answer wins.

**Test.** `SeedResolverTest`.
