# A seed forgot that a disk was retired

**Found by** a model that followed the suspicions of other testers. After a seed, the recovery listed a retired disk again, and moves waited for it.

**Cause.** The witnesses abroad name every earlier disk, and only the lost holder sets had the retirements.

**Fix.** The nodes name their retired disks in each answer to an agent's poll. The repository keeps them, and a seed writes them into its holder sets. Placeholders are omitted, because the seed's own
stands for later disks. All fields are optional. A retirement within the backup's lag must still be repeated.

**Test.** `SeedConsistencyTest.keepsRetirementOfDisk`, which also cuts the agent's power.
