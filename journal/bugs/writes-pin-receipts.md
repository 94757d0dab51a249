# Small writes to returned customers exhausted the heap

**Found by** a model that tested the history of clients' requests.

**Symptom.** 15,000 customers had moved abroad and back twice. One small write to each ended all three replicas, which had heaps of 144 MiB.

**Cause.** The placement of a customer with unsaved changes cannot be evicted. It holds about 3.7 KB per receipt, but counted as 256 bytes,
so no checkpoint started and no write was refused.

**Fix.** A placement with moves counts as unsaved changes, by its encoded size, until the customer is written.

**Test.** `SegmentStoreReuseTest.receiptsOfChangedCustomerCountOnceAsUnsavedBytes`.

**Cost.** Writes to customers with receipts cause checkpoints sooner. That was not measured.
