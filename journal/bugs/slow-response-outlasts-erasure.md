# A slow HTTP response kept an erased customer's records

**Found by** a model that tested residency.

**Symptom.** A caller read two values of 4 MB at 1 Mbit/s, and the customer moved abroad. The node's heap had both values 20 s after `done`, and it sent 18 MB after the receipt.

**Cause.** A gateway holds a response until it is written, and nothing told it of a departure.

**Fix.** While a response waits for its socket, `DepartureWatcher` probes its customers every 500 ms, and resets the connection at a denial. A move is done at least 2 s after its commit.
A probe without an answer ends nothing, or an overload would reset every download.

**Cost.** Two probes per second for each customer of a slow response.

## Uploads, pages and purges

A model reproduced three more cases on real processes: the live heap had the marker at `done`, and lacked it once the connection was closed.

| Case | Fix |
|---|---|
| Upload | An incomplete body is watched like a response. A denial becomes its response, so a quorum confirms it. |
| Page of the feed or of a listing | Its customers are probed round-robin, in batches. A node sends at most 10,000 probes per second, and more customers lengthen the interval. |
| Purge | A probe's result has the time since the replica began to erase for a purge. A response whose request is older is reset. Both are durations, so no two clocks are compared. |

Comparing the generations of two probes was rejected: it misses a purge between the read and the first probe.

**Cost.** The optional field `PlacementResult.purge_age_millis`, which a replica of 0.4.0 does not send. A slowly read page costs up to 10,000 probes per second.

## Bodies that name their customers

A batch and a transaction across customers name their customers in the body, and JSON allows a value before that name.

| Option | Result |
|---|---|
| A limit of 2 s for the whole body | It would refuse a transaction of 8 MiB below 34 Mbit/s. |
| A longer limit, for which `done` waits | Every move and erasure would take that long, and stay in the shard's bounded list of unfinished ones. |
| Scan the incomplete body for its customers | Built. Each one is probed, and only bytes without a name have a limit, of 1.5 s. |

The scan starts after 0.5 s, so a fast upload costs one timer. A denied call of a batch is overwritten with spaces and gets its own error, or one unknown customer would fail every slow batch.
A denied transaction is `unavailable`, since `wrong_jurisdiction` would deny an earlier attempt that has committed.

Two more holders had the same fault: an incomplete head, and Netty's decoder, which kept the path of a refused upload while the connection lingered.

**Tests.** `SlowResponseErasureIT`, `DepartureWatcherTest`, `HttpConnectionTest`.
