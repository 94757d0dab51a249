# A refused recovery order revoked a user on one node

**Found by** a second model that tested roles and input on real processes.

**Symptom.** A `force_rebuild` that was refused as invalid had revoked its users at the receiving node, and only there.

**Cause.** The node applied the revocations before the shard validated the order. They keep the map's version, so a later
`cert revoke` through that node found nothing to change and wrote no map.

**Fix.** The node checks the order first. `cert revoke` always writes a new version, since an abandoned recovery can leave
the same state.

**Tests.** `CommandValidationTest.refusesARecoveryOfAServingJurisdiction`,
`MapEditsTest.publishesARevocationThatOnlyTheEditingNodeHas`.
