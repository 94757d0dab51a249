# One map could use up the incarnations of all jurisdictions

**Found by** a model that examined leads from reading the code.

**Symptom.** While two regions were down, the third accepted an operator's map with a version of incarnation 900. A recovery
in another jurisdiction skips every number up to that of a foreign map. A map from another node was adopted with any size or
version.

**Cause.** Map versions count as evidence of lost recoveries, and nothing limited how many they could claim. Only `map_json`
was checked against the limits of a map.

**Fix.** A map may be at most 50 incarnations above the highest that a disk remembers. A node refuses a higher `map_json`,
and `region recover` ignores a higher foreign map. Maps from other nodes must keep the limits of size and version. The syntax
of their hosts is not checked, since an existing deployment may have edited those.

**Tests.** `RevocationTest.refusesARecoveryMapThatWouldUseUpTheIncarnations`,
`RecoveryProcedureTest.skipsNoIncarnationForForeignMapWithImplausibleVersion`,
`TopologyHolderTest.ignoresOfferedMapsBeyondTheLimits`.

**Cost.** `region recover` refuses a `cluster.json` that is more than 50 recoveries ahead of the disks of all jurisdictions.
