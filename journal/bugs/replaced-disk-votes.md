# A replaced disk voted with its old log

**Found by** a model that tested the recovery. Another, which tested the core, found the same gap in the witnesses.

**Symptom.** A node used disk 1, disk 2 and disk 1 again. Started on disk 2 beside a lagging peer, it formed a quorum, and
acknowledged writes were overwritten. Two nodes that returned to replaced disks served a customer who had left, although their
witnesses knew the later disks.

**Cause.** A second test overrode the peer's verdict by the order of the holder set, which is that of first admission and not
of last use. Witnesses never compared two disks.

**Fix.** `PeerDiskRecord` alone decides. It stores every other disk that the node used before the last session: those that it
met, those of its holder sets, and those that the session names. A first design stored only the disks that the peer had met,
which a peer on a new disk lacks. A witness ends all other lineages of a node once its peers have accepted one. An empty
disk ends nothing there, or one start of all nodes without their volumes would need `region recover`.

**Tests.** `ReplacedDiskTest.secondDiskDoesNotVoteAfterFirstHasReturned`, `ForeignWitnessTest.returnToReplacedDiskIsRevealed`, and
the simulator's `REPLACED_DISK_RETURN`.

**Cost.** New fields in the log, heartbeat replies and disk reports. A former peer that had missed the return of an earlier disk
[made it recover once more](former-peer-distrusts-returned-disk.md).
