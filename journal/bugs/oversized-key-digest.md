# One request committed an entry that no node could apply

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** A `create_customer` of a hand-written client with an `idempotency_key_digest` of 20 MiB stopped two nodes, and
two again after a restart.

**Cause.** No check bounded the field. It becomes a record of a creation and part of the header of a move, and the store
checks sizes only when the committed entry is applied.

**Fix.** `RequestValidator` refuses more than 16 bytes. The other fields that reach a change were already bounded.
`OwnedCustomer.propose` now checks as an invariant that the store can hold a change, so a similar mistake cannot reach the
log. A change in an older log that the store cannot hold is applied without its key digests. Smaller digests are kept,
because another replica may have applied them already.

**Tests.** `CommandValidationTest.refusesAnOversizedKeyDigest`, and `ChangeSizesTest` for the changes of older logs. On real processes, a jurisdiction that this
request had stopped under 0.2.0 started with the fix, and served both its earlier customer and the new one.
