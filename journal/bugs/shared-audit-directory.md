# Nodes with one audit directory overwrote each other's lines

**Found by** a model that tested access control and certificates.

**Symptom.** With three nodes and one `audit_directory`, 16 of 11,933 accepted erasures had no order line.

**Cause.** A node read the file's size and wrote at that offset without a lock.

**Fix.** It locks the file for the append, but not for the file's sync. A file per node would have changed the
documented names, and `O_APPEND` is not atomic on NFS.

**Test.** `AuditLogTest.waitsForAnotherNodeThatAppendsToTheSameFile`.

**Cost.** A node that is paused inside an append delays the orders of the nodes that share its directory.
