# The transfer example both credited and refunded a transfer after `jurisdiction add`

**Found by** a model that tested the clients. The model that fixed it found the second order.

**Symptom.** A transfer to a missing payee was refunded. The payee was created, and moved to a new jurisdiction. A repeat of the transfer credited it.
In the other order, a process that was older than the jurisdiction refunded a transfer that had been credited there, once the payee had moved back.

**Cause.** The outcome `rejected` prevents a credit only in the jurisdictions that have it. `CustomerRouter` listed the jurisdictions once, in its constructor.

**Fix.** A refusal is stored in the outbox's jurisdiction first, and no credit starts once that jurisdiction has an outcome. This also holds after a crash between the refund and the deletion of the outbox record, and for the refunds of 0.4.0.
The other jurisdictions are listed after that write, from the clients' current topology. A client refreshes it every 4 s, and a jurisdiction is enabled only after a restart of all nodes.

**Cost.** One read in the outbox's jurisdiction per credit or refund.

**Test.** `NewJurisdictionIT.addsJurisdictionWithoutFailedRequest`.
