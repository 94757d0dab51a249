# The map of a discarded history removed healthy nodes

**Found by** a model that tested [the fix for repeated incarnations](repeated-incarnation-admits-old-disk.md) on real processes.

**Symptom.** A jurisdiction of six nodes was recovered from copies, and three nodes were drained and removed with `--endpoints`, so
`cluster.json` did not record the recovery. A second recovery from the same copies also got incarnation 1. A node then started on a disk
from between the two. It stopped, as it should, but the healthy nodes had already stored its map. Three exited as removed, also at a
restart. They had all replicas of one partition, so 12 or 13 of 24 customers got 503, and `region recover` refused to run. A byte search in
one run found the acknowledged writes still on their disks. It happened in 3 of 3 runs: two with the first recovery on 0.2.0, and one on
0.3.0 alone with an old `cluster.json`. It did not in one run with an empty disk.

With drains alone, no healthy node stopped and reads succeeded, but the map was adopted and nodes showed `recovering` (2 of 2 runs). In the
one run that waited, that had not ended after 74 s.

**Cause.** Heartbeat replies carry recovery ids, but maps do not. `Acceptor` and `MapGossip` offer maps at the handshake, before any
heartbeat, and `TopologyHolder` keeps the higher version: 1000000012 from the discarded history, against 1000000000.

**Fix.** The second recovery [gets a higher number](../recovery-attestation.md), so its maps have higher versions than all discarded ones.

**Rejected,** from reading the code: recovery ids in the maps, which changes their format and every comparison of versions; and no offer
until a heartbeat has confirmed the sender's history, although a new node may be listed only in its own map.

**Test.** `RepeatedIncarnationTest.ignoresMapOfDiscardedHistory` puts a map with a drain on the discarded disk. With a repeated number, a
healthy node stored that map.
