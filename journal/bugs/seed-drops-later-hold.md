# A seed dropped a later legal hold

**Found by** a model that tested the backups. It added one hold before the seed's time and one after it. After the seed, removing the first allowed an erasure.

**Cause.** A seed had the newest header, but the list of holds of its time. A list that is not empty counts as complete.

**Fix.** A seed reads the newest version of that list. The agent must be of this release.

**Test.** `SeedConsistencyTest.keepsSecondLegalHold`.
