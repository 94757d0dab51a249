# A read across customers with an idempotency key returns old values

**Found by** a model that checked recorded histories.

**Symptom.** The repeat of a keyed transaction that only read returned the first customer's old value, and no other part.

**Cause.** The first part stored its result whether or not any part wrote. The simulator's checker expected that too.

**Fix.** `Deduplicator.usesKey` ignores the key if no part writes. The checker now treats such calls as independent reads.

**Test.** `TransactionKeyTest.ignoresKeyOfRead`.
