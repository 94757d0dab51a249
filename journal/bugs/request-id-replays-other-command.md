# A request id replayed the result of another command

**Found by** a model that tested limits and roles.

**Symptom.** A re-home with the request id of another caller's transaction got that transaction's result, values included. Role `operator` may send a re-home, and may see no contents.

**Cause.** Only a result under an idempotency key had a fingerprint of its command.

**Fix.** A result under a request id has the kind of its command, or for a transaction 27 bits of a CRC-32C. Another command fails as `invalid_argument`. A result of 0.4.0 has
neither, and its records are replayed only to a transaction. A checksum suffices, because whoever may send a transaction may also read the customer.

**Cost.** Five bytes and one CRC per write without a key, not timed. Release 0.4.0 ignores the field.

**Test.** `RequestIdReplayTest`.
