# Customers from abroad let the index exceed its bound

**Found by** a model that tested limits.

**Symptom.** A shard whose index was full refused creations, and accepted any number of moves.

**Cause.** Only a creation checked the bound.

**Fix.** The destination stages no first chunk of a customer without a header while its index is full, as on a full disk. The source repeats the chunk, and keeps serving the customer.

**Cost.** Such a move waits until the destination has more memory.

**Test.** `FullIndexTest.admitsNoArrival`.
