# The hint of a transaction sends another customer's part abroad

**Found by** a model that tested residency.

**Symptom.** After the payer had moved, a payment and its repeat got `wrong_jurisdiction` with a hint. A caller who followed it sent the payee's part to a node abroad.

**Cause.** The coordinator passed on one part's hint for the whole transaction.

**Fix.** For the HTTP API, it first checks the other customers, and omits the hint if one resides here. If the key has left with the first customer, it asks that resident for the
transaction's marker, and answers a committed one as `replayed` without results. Otherwise the caller could take a made payment for a refused one.

**Cost.** A transaction without markers, from release 0.4.0, gets the error without a hint even if it has committed.

**Test.** `TransactionKeyTest.givesHintOnlyIfNoCustomerResidesHere`.
