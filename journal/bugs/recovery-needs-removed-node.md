# `region recover` needed the vote of a removed node

**Found by.** Models that tested recovery and replication on real processes.

**Symptom.** After `region replace`, `node remove --dead`, or a removal since the copies, the command was refused or never
returned, although intact disks had every record.

**Cause.** The election needed every voter of the candidate's log, and the command addressed the nodes of the map. Its test
for a necessary recovery counted only replicas that reported as recovering. No random run combined a disaster with a change of
nodes. Once they did, 10 of the first 350 seeds failed.

**Fix.** The order has a plan for each partition without a trusted quorum. Every replica that a running node has takes
part, whatever the logs or the map say. All distrust themselves when the incarnation starts, so no earlier membership has a
quorum, and they elect unanimously. The winner's first entry replaces the voters by replicas of the map. A node whose copy has
another replica id than the map renumbers it, by one log record.

Rejected by reasoning:
- Keeping the logs' voters and skipping the absent ones. With two absent voters nothing can commit, so one copy would be useless
  after two hardware replacements.
- One order for the whole disk. Three restored replicas that have left could elect a leader beside their serving successors.

Mistakes that the random runs found in the first version:
- A voter that opened its replica just after the start had dropped the plan. When it was elected, it never reconciled.
- After a restart, a replica was opened before the record with its plan was replayed, and no longer voted.

**Test.** The random runs, and `RecoveryAfterNodeChangeTest`: `recoversCopiesAfterRemovalOfTheirVoters`,
`recoversFromSecondLossDuringRegionReplacement`, `recoversCopiesOfNodesToWhichPartitionsHaveReturned`.

**Cost.** New log records, and new fields in the order and the status. A recovery that 0.2.0 left unfinished needs the command
again. The copy of a removed node still cannot take part, because its certificate is refused.
