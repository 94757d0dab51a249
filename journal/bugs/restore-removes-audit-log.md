# A restore of the data directory removed the audit log

**Found by** a model that read the manual for unsafe defaults.

**Symptom.** `region recover --audit-logs` repeats the erasures that a restore has undone. The same restore had removed their lines.

**Cause.** `init`, `node add` and `local start` wrote no `audit_directory`, whose default is in the data directory.

**Fix.** They write `"audit_directory": "audit"`, which is beside `data`. A `node.json` without the field keeps its location, so no
existing log is split or moved. Changing that default was rejected, because such a node's directory may be read-only or not
persistent. `/var/log/domicile` was rejected, because the first start precedes systemd's creation of it.

**Tests.** `DeployCommandsTest.initWritesSelfContainedNodeDirectories`, `HostIT.addsNodeWithNextNumberAndNamesUnwritableAuditDirectory`.
`RepairIT` recovers with the logs from the new location.

**Cost.** A read-only node directory needs a second path in `node.json`.
