# The search misses a transfer whose other party's creation is lost

**Found by** a model that tested the operator's tools, and one that tested transactions.

**Symptom.** A payer was served with a debit whose new payee no longer existed.

**Cause.** The search took every id that is not resident for a customer who had left with complete transactions.

**Fix.** An id without a header lacks its part, if the link is from the surviving customer's present stay. A link from another stay can name a customer who never was here.

**Tests.** `PartialTransactionTest.findsTransferToCustomerWhoseCreationIsLost`.
