# A recovery skipped a partition whose survivor had seen no election

**Found by** the simulator, with weights that favor disasters during changes of nodes.

**Symptom.** One region of a new jurisdiction was cut off between its bootstrap and the first election, and the other two lost their disks.
`region recover` restarted the other partitions, and then reported that nothing was needed. That partition never elected a leader.

**Cause.** `PartitionSurvey` took every trusted replica in term 0 for a new cluster whose peers are about to bootstrap.

**Fix.** It no longer does so if the holder sets show that the nodes of two regions run on other disks than before.
That alone missed two disks that keep their ids and are restored to before the bootstrap, so a shard now also reports whether its disk has ever started untrusted.

**Test.** `RecoveryBeforeFirstTermTest`.

**Cost.** The status of a shard has one more field.
