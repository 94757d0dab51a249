# A purge that was repeated after a move got `idempotency_mismatch`

A model that tested the clients found it.

A client names its own jurisdiction as the destination of a purge, and the key's fingerprint covers that name. The stored result moves with the customer.

The comparison now takes the name from the stored result, so it also matches the results that 0.4.0 has stored.

`PurgeAndHoldTest.purgeThatIsRepeatedAfterAMoveGetsItsFirstResult` shows it.
