# Nodes exited at the minimum of 1,024 open files

**Found by** a model that tested hosts and deployments.

**Symptom.** With 16 shards and permitted numbers of connections, nodes exited with `Too many open files` after about
400 MiB of writes.

**Cause.** The ports could take three quarters of the limit, whatever the links and segments needed, and nothing bounded
the segments.

**Fix.** `FileDescriptors` measures the free descriptors. Below a quarter of the limit, the ports close clients'
connections and the log names the limit. Below an eighth, every disk reports no usable space, so the node behaves as
with a full volume. A higher minimum was rejected: no constant fits every volume, and it would refuse nodes that have
data. A flood of handshakes on several ports can still exceed that eighth.

**Test.** `RestrictedHostTest.isFullBeforeTheFileDescriptorsAreExhausted` and
`ConnectionLimitTest.shedsConnectionsDownToAQuarterOfTheLimit`.
