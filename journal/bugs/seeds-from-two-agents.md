# Seeds of one time from two agents left replicas that disagreed

**Found by** a model that tested upgrades and backups. One agent had a gap at the seed's time, and the other did not answer during the seed of the third node.
After the recovery, a balance changed with the customer's home, without any write.

**Cause.** Each node selected its agent alone, and silently skipped one that was down. An earlier state has the newest header, so no merge saw the difference.

**Fix.** Every agent must answer unless `--agent` names one. A seed also stores a checksum of its agent, its inexact customers and its quarantines. `region recover` refuses seeds that differ in it,
and so does a repeated seed of one directory.

**Cost.** With an agent down, a seed needs `--agent` also with `--at`.

**Test.** `SeedConsistencyTest.detectsSeedsFromDifferentAgents`.
