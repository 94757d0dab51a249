# An operator could block another jurisdiction for good

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** A `force_rebuild` with incarnation 900 in a serving eu made `region recover` impossible in us. Two revocations
with names of 12 MiB in eu kept every new Java client out of us.

**Cause.** Only the command line checked that a recovery is needed, and that a name is valid. All jurisdictions share the 900
incarnations, and one frame carries all their maps.

**Fix.** The receiving node surveys its jurisdiction. It accepts a new incarnation only if a recovery is needed, and only the
next one. The survey can outlast the call, so `region recover` repeats a failed order before it gives up. While a recovery is
really needed, an operator can still use up incarnations one audited order at a time.

A subject attribute has at most 128 characters, in a certificate and in a revocation. A map drops longer names when it is
read, which repairs a stored one. An edit is refused beyond 10,000 revocations or 5,000 nodes.

**Cost.** Each step of a recovery makes every node ask every shard for its status.

**Tests.** `CommandValidationTest.refusesARecoveryOfAServingJurisdiction` and `refusesTheRevocationOfAnOversizedName`.

Another model found that the same order, started at one node of a serving jurisdiction, made the other two reject their own
disks. The same check refuses it.
