# The upgrade carried out a retirement that release 0.2.0 had refused

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** A `disk retire` on 0.2.0 ended with `outcome_unknown`, and the disk stayed `in_use`. About 30 s after the upgrade its node stopped,
and an erasure was `done` while that disk held the contents.

**Cause.** [An earlier fix](refused-retirement-takes-effect-later.md) made a recorded attestation final, because the command now checks the
disk first. It also applied that to the records of 0.2.0, which had no such check.

**Fix.** New records have `final` in their details, and the nodes resume only those. They have another name in the catalog, so a repeated command
adds one beside an old record. Resuming an old record once its disk is `replaced` was rejected: a replaced disk need not be destroyed.

**Test.** `DiskIdentityTest.retirementThatEarlierReleaseRecordedAndRefusedHasNoEffect`.

**Cost.** A retirement that 0.2.0 left unfinished must be repeated after the upgrade.
