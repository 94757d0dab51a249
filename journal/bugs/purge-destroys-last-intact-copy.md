# A purge destroyed the last intact copy of a customer

A model that followed leads in the code found it.

Two replicas had latent damage, and the third was down during one write and a purge. After its return the customer was damaged on every replica.

A replica whose rewrite found damage applied the purge at once. That scrubbed its log, which had the only copy of the write. The intact replica could not
advance, and adopted the damaged header.

A damaged replica now holds the commit of a purge until it is repaired, or all replicas have answered that they are damaged. A replica that is rewriting intact
records adopts no damaged header, and does not report that it cannot advance.

A review of the other uses of the generation found one more. A `region recover` kept an intact older copy only if it had the generation of the damaged newer
one, so a purge between them erased it. It now compares the generations of the arrival, and rewrites the older records into the new one.

`PurgeReplicationTest` shows both, in `damagedReplicasKeepTheWriteThatTheLastIntactOneLacks` and `recoveryKeepsIntactCopyFromBeforeThePurge`.

Cost: a held purge stops the closed times of its partition on that replica. With two damaged replicas and the third down, its feed therefore waits.

Outside a recovery, a replica still adopts a damaged header once no store or log can advance its older records. It could never serve them, and they have values
that the purge must erase.
