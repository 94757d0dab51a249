# A repeated creation sent its idempotency key to the former jurisdiction

**Found by** a model that examined leads from reading the code.

**Symptom.** In the simulator, the client repeated a creation after the customer's move was `done`. The issuer received the
key, which is contents. It did not store it, and no border was crossed.

**Cause.** A creation needs no confirmation of residence, since a new customer has none. The existing test gave that key no
marker.

**Fix.** The first attempt has only the key's digest, as for a move. A tombstone answers that. If the customer is new or
resident, the leader refuses the attempt, and the client sends the key within the residence window. A probe was rejected,
because its denial costs a heartbeat round and does not tell a new customer from an erased one. The id, which is not
contents, still goes to the issuer.

**Tests.** `RetryTest.repeatedCreationWithholdsItsKeyFromTheIssuerAfterAMove`.

**Cost.** A creation with an idempotency key takes one more round trip to its leader. A node of 0.2.0 would execute the first
attempt without storing the key, so nodes are upgraded before clients.
