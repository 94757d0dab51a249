# A batch refused a write that reads nothing

**Found by** a model that tested the clients, on real processes.

**Symptom.** Once a customer had a record with a deadline, a put or delete of a record of 20 KB in a full batch was `too_large`.

**Cause.** The write looks up the old record for its timer, and the store charged that value to the request's read limit.

**Fix.** `RecordReader` charges only a value that the caller needs.

**Test.** `LargeValueReadTest.readsTheDeadlineOfARecordWithoutChargingItsValue`.
