# Two more hints of an HTTP transaction send parts abroad

**Found by** a model that tested the [fix of transactions' hints](transaction-hint-sends-parts-abroad.md).

**Symptom.** After payer and payee had left for different jurisdictions, the 421 named one of them. Without a quorum, the 503 named a departed payee's jurisdiction, although the payer was a resident.

**Cause.** The gateway checked only for residents, and only for `wrong_jurisdiction`.

**Fix.** A 421 keeps its hint only if every other customer has the same one. Other errors of an HTTP transaction have none.

**Cost.** During an outage, an HTTP caller must locate the customers itself.

**Tests.** `TransactionKeyTest.gatewayOmitsHintIfCustomersHaveLeftForDifferentJurisdictions` and `gatewayOmitsHintWithoutQuorum`.
