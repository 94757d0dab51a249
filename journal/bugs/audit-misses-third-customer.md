# The search for partial transactions misses a customer

**Symptom.** In seed 8532 at `c9e31781`, a recovery kept one part of a transfer between three customers. It quarantined two of them, and served the third.

**Cause.** A participant's link named only the decider, and only the decider's link named everyone. The decider's part and the other participant's were both lost.

**Fix.** With three or more parts, each prepare names all participants, so every link names all other customers. That adds up to 112 bytes to an intent's header,
and nothing to a transaction of two parts. `TransactionRecoveryTest` scripts it.
