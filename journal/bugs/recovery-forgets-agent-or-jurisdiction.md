# A recovery forgot an added backup agent or jurisdiction

**Found by** two models, which tested the backups and the disclosed limits.

**Symptom.** After a recovery from before `backup add`, moves were `done` while the agent kept the records. After one from before `jurisdiction add`,
a customer who had moved there had two homes.

**Cause.** If all configuration files are restored too, no local state lists the new member. The command looked only for added nodes.

**Fix.** The command refuses, by name, if anything shows a member that its maps lack: another jurisdiction's copy of the map, a polling agent, a receipt, an
audit log, or a refused node certificate on the border port. That certificate cannot be verified, so it can only cause a refusal, which `--attest-absent` overrides.

**Rejected.** A required list of all jurisdictions would also cover one that is down. It would break every recovery procedure of a cluster with one jurisdiction.

**Open.** Without files, a member that is down and that no other jurisdiction knows is still forgotten (`UnwitnessedAgentIT`, expected to fail). Every disk, file and answer that the
recovery can read is then the same as if the member had never been added, so no check can tell the two apart. The operator has already had to pass `--accept-lost-erasures`.

**Tests.** `ForgottenAgentIT`, `ForgottenJurisdictionIT` and `RecoveryEvidenceTest.refusesAuditedHolderThatMapsLack`.

**Cost.** The nodes of an only jurisdiction now listen on their border port.
