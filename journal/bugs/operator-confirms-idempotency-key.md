# Role `operator` confirms a guessed idempotency key, and uses it up

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** A re-home with a wrong epoch got 422 under a payment's key and 412 under others. The application's first payment under a probed key then failed.

**Cause.** All commands of a customer shared one namespace of keys.

**Fix.** From level 2 on, the commands that role `operator` may send store their results in a namespace of their own. They still replay their own results from the shared one.

**Cost.** One key can now serve a write and a re-home. A re-home or move whose key is from before the activation is no longer a mismatch if its command differs.

**Test.** `RetryTest.keysOfRehomesAreSeparateFromKeysOfWrites`.
