# Disk identity and witnesses

- **Random ids for a new cluster.** Every first disk had id 1, so a mistaken `--bootstrap` could not be told from the lost disk
  unless a peer remembered it. Now the three empty replicas of a partition exchange their ids and install the first holder set
  together. The cost: a new jurisdiction needs all three regions once, where two were enough. In the simulator, 12 of the
  first 328 seeds then failed to finish; those that we traced had destroyed a node before that first contact. It now destroys
  nodes only after it.
- **Witnesses compare positions within one lineage only.** Peers also order lineages by a recovery count. A witness can miss any
  recovery, and a false verdict on two regions now needs an operator, so it does not use that rule.
- **Idle witnesses.** Storing a report advances the witness's own log, which it would report in turn, for ever. Records about
  other disks therefore do not raise the position that a shard must report.
- **The trust marker** used a change time, which `chmod` advances. It now uses an inode number and a birth time in directory
  names, whose renewal needs no free space.
- **The marker of 0.1.0** has only that change time. It stays valid if the anchor keeps its inode and modification time, no
  inode is younger than its contents, and every inode changed after the last write. One restore passes that too: `cp -a` over
  the same set of files, from a backup of the last run. Like a block-level rollback, only a peer reveals it.
