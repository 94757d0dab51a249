# Reads of large values that were not returned stalled a shard

**Found by** a model that tested histories on real processes.

**Symptom.** Many scans that ended just before a value of 4 MiB caused elections, and delayed other customers by hundreds of
milliseconds. Reusing a key with a large stored result delayed them too.

**Cause.** A scan loads the record after its range, and a reused key loads its result, but only returned bytes were charged
to the turn and the customer.

**Fix.** The store counts the large blocks that it loads, and the deduplicator the results that it decodes. A request is
charged for them.

**Tests.** `AdmissionTest.scansThatEndBeforeALargeValueMakeTheirCustomerHot`. The reused key has no test of its own.

**Cost.** Such a customer becomes hot. The scan still loads the value.
