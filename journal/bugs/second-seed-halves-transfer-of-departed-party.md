# A second seed halves a transfer whose other party has left since the first

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** A first seed lost a transfer at both parties. The payer moved abroad. A second seed, at a later time, served the payee's credit, and reported nothing.

**Cause.** The audit assumed that a departed customer has every part up to the seed's time. A recovery between the seeded state and the departure breaks that.

**Fix.** If a customer has left in a later incarnation than that of a resident's state, the audit lists that resident's parts whose presence differs or is uncertain, and quarantines it if one names that customer.

**Cost.** Only such a seed reads every resident's list of writes.

**Test.** `SeedConsistencyTest.quarantinesPayerOnlyIfPayeeHasLeftAfterEarlierSeedWithoutTransfer` fails without the fix.
