# An order waited for a hung audit log without a timeout

**Found by** a model that examined leads from reading the code.

**Symptom.** While the audit file could not be written, an admin request and an order on the client port got no answer. Each
would have run when the disk resumed.

**Cause.** Only the HTTP gateway limited that wait. The first fix added a timeout to the admin API, and missed the client
port.

**Fix.** `AuditLog.recordOrder` itself fails after 5 s, and the order is refused as `unavailable`.

**Tests.** `AuditTimeoutTest`, in which another process locks the file. Without the timeout, both of its tests fail.

**Cost.** The line of a refused order can still be written later, without a result.
