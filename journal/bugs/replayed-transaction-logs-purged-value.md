# The replay of a transaction writes a purged value to the logs again

**Found by** a model that checked recorded histories and searched the disks.

**Symptom.** A keyed transaction of three parts was repeated during the purge of its second customer. At `done`, all three logs had the deleted value.

**Cause.** All parts were prepared in parallel, so a middle part logged its intent before the first reported the replay.

**Fix.** The client prepares a first part with a key before the others.

**Cost.** One more replicated round trip for a keyed transaction of three or more parts. It was not timed. A Java client of 0.4.0 still prepares in parallel.

**Test.** `TransactionKeyTest.preparesNoPartOfRepeat`.
