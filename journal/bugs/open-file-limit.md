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

## A limit that was lowered under open connections

**Symptom.** After `prlimit` had lowered its limit under 900 connections, a node exited, because it could not open its log's manifest before the ports had closed any.

**Fix.** `ReservedDescriptors` holds 32 descriptors from before the first connection, so their numbers are below any usable limit. An open that fails with `EMFILE` closes one and repeats.
An accepted connection can take that descriptor first, so with an empty reserve the open waits up to 10 s for the ports.

**Test.** `RestrictedHostTest.usesFilesWhileConnectionsHoldAllOtherDescriptors`. On real nodes under an import, with 900 connections and the limit lowered to 400, release 0.5.0 exited in the fifth round, and this version survived all six.
