# A node with another cluster's secret created customers a second time

**Found by** a model that restarted a node with a changed `cluster.secret`.

**Symptom.** The node was ready. It answered 404 for existing customers and created them again. The second copy survived an
erasure with a valid receipt.

**Cause.** Shards know customers only by digest. The secret is used at the edge alone: by the HTTP gateway, and by Java clients,
which receive it from any node. Nothing compared it.

**Fix.** Each `Hello` has the secret's fingerprint. A node serves no client until `SecretVerifier` has a proof, and stores the
fingerprint only once another node has also accepted its settings.

| Option | Why it was rejected |
|---|---|
| Store the fingerprint at the first start | An empty or upgraded disk adopts a wrong secret, and then refuses the right one. |
| Compare only in handshakes | An isolated node still gives its secret to Java clients. One wrong file on all nodes passes. |
| Trust a majority of the regions | Two replaced regions are typically deployed from the same file. |
| Check the ids only in the store | Before the first checkpoint, all customers are in the log. |
| Refuse on any id that does not match | This bug has replicated such customers to healthy nodes. A mixed sample therefore defers to the peers. |
| Put the fingerprint into the topology or the certificates | Existing clusters do not have it, and released clients refuse unknown fields. |
| Stop on any difference from a verified node | The first version did. Customer ids prove only the secret, so an upgraded node with a wrong topology could stop a healthy one. |

**Other settings.**

| Setting | Result |
|---|---|
| Names and order of the jurisdictions | Now compared and stored. Issuer prefixes, node ids and witnesses derive from them. |
| Regions, nodes and node ids of a map of version 0 | Now compared, since homes and the initial placement derive from their order. Later maps come from the catalog. |
| `cluster_id`, `partition_count`, `shard_count` | Were compared and stored already. |
| Retention times and limits | Constants of the release, and no settings. |
| `dead_node_delay_seconds`, addresses, `emulated_delays` | May differ. They affect only timing and reachability, and a rolling restart must be able to change them. |

**Tests.** `ClusterSettingsTest`, all of whose cases failed before; `ConnectionTest.refusesClientAndForeignNodeWithAnotherSecret`.

**Cost.** A new cluster gives no client its topology, so `status` fails too, until one node has reached both other regions and
every other jurisdiction. Duplicates that a wrong node created before the upgrade stay. A start logs them only if they are among
its 64 sampled ids.
`ResidenceLimitsTest.erasureRemovesDuplicateWithAnotherDigest` is expected to fail. It creates the id under a second digest in the simulator, and an erasure is `done` while a disk has it.
A fix needs a scan that compares every stored id with its digest, which was not built.
