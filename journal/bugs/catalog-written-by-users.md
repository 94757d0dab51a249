# Any application could rewrite the catalog

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** With an `app` certificate, a transaction on customer `eu:$catalog` over HTTP replaced the map. One map revoked the
operators, and another made all three regions erase every partition. An `admin` could do the same on the client port. The audit
log had no line.

**Cause.** `Digester` mapped that id to the catalog's digest. The shard required role `admin` for the digest, but the HTTP gateway
forwards with the node's own certificate, and checked only the endpoint's permission.

**Fix.** No id has the catalog's digest any more: the node's catalog calls set the digest themselves. So no input of the gateway can
address the catalog, whatever an endpoint checks. The id stays reserved. On the client port, a write to the catalog needs a
permission that only role `node` has, which made the audit of direct revocations unnecessary.

**Tests.** `AccessTest.noUserRoleAccessesTheCatalogOverHttp` and `onlyRoleNodeWritesTheCatalogOnTheClientPort`.

Another model found that the removed audit inflated a written map without a bound, so 500 KB exhausted the heap.
