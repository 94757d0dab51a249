# A recovery undid an erasure that was `done`

**Found by** a model that tested the limits which the journal had recorded.

**Symptom.** A customer of eu was erased while us was down. All disks of eu were then restored from earlier copies. After
`region recover` the customer was served again, and its receipt still verified.

**Cause.** `Settlement` signed the receipt without regard to `needs_witness`. `ErasureAnnouncement` also stopped at the first
reply, so a jurisdiction that was down at the time never learned of the erasure.

**Fix.** `done` waits until one other jurisdiction has committed the digest, and `waiting_for` names the candidates. The
records are overwritten without that wait. The report goes on until every jurisdiction has replied. A finished erasure whose
report times out gives up its task; the store's index of unfinished moves finds it again, 256 per second and shard.

**Test.** `RegionRecoveryTest.erasureOverwritesWithoutWitnessAndIsDoneOnlyWithOne`, which replaces a test that asserted the
early `done`, and `reportsFinishedErasureToJurisdictionThatWasUnreachable`.

**Cost.** While all other jurisdictions are unreachable, an erasure has no receipt. While one is, each erasure keeps a digest
in that index. No format changed.
