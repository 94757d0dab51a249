# A client of 0.3.0 took a legal hold for an outage

**Found by** a model that tested upgrades.

**Symptom.** An erasure under a hold ended as the retryable `outcome_unknown`. A running client also threw `NoSuchElementException` for a customer in an added jurisdiction.

**Cause.** Release 0.3.0 does not know `FAILURE_CODE_HOLD_ACTIVE`. Its client also ignores jurisdictions that are added while it runs.

**Fix.** A node recognizes that client by its handshake, and sends it `permission_denied` with the hold's detail.

**Open.** The exception is in the released client. A node cannot tell which jurisdictions that client knows, and an error for every added one would break the clients that have started since.

**Tests.** `OldClientIT.getsDefiniteErrorForErasureUnderHold`. `reportsCustomerInAddedJurisdiction` is expected to fail. Both ended with 0.6.0, which [refuses that client](../old-programs.md).
