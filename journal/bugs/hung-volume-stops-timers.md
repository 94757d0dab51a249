# A hung data volume left customers locked

**Found by** a model that tested `wal_directory`.

**Symptom.** With the data volume frozen and the log elsewhere, a node kept leading. 35 s after their gateway had crashed, up to 9 of 24 payers were still locked.

**Cause.** One thread renewed the trust marker on that volume, and also ran the resolution of intents, the catalog agent, the time exchange and the certificate reload.

**Fix.** The tasks that use the data volume have a thread of their own, and so has the certificate reload, whose files may be on another one.

**Test.** `HungVolumeTest`.
