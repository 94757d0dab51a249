# A batch refused a write because of the result of an earlier one

**Found by** a model that tested limits and roles.

**Symptom.** In a full batch, an `add` got `too_large` after earlier writes of the customer had read 20 KB.

**Cause.** With `limits_replay`, the store's read limit covered the record of the request id's slot, which holds the result of the slot's previous request.

**Fix.** The lookup has no limit. Only a result that is replayed is compared with it.

**Test.** `AdmissionTest.readLimitIgnoresResultOfPreviousRequestInSlot`.

**Cost.** A node reads a large stored result before it refuses its replay.
