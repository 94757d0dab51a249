# A leader whose disk hung kept its groups

**Found by** a model that tested the disks.

**Symptom.** With read-only traffic and a device that stopped answering, about half of the reads still failed after 30
s, although two healthy replicas existed.

**Cause.** Only unsynced log records counted as a stall.

**Fix.** Pending loads of the store count too, if none finishes for 2 s.

**Test.** `HungDiskTest`.
