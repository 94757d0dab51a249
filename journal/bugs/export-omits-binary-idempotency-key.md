# An export omitted binary idempotency keys

**Found by** a model that tested the clients. The model that fixed it found the loss in a salvage.

**Symptom.** A Java application used the 16 bytes of a UUID as its key. `export` and `backup export` omitted it silently, and the retry after `import` or `customer restore` paid twice.

**Cause.** Three places assumed that keys are text.

- The export omitted every key that is not UTF-8, in order to omit the operators' namespace, which starts with 0xFF.
- A key of 20 bytes that starts with four zero bytes counted as a marker, in exports, backups and restores.
- Above 8 MiB, the descending salvage of `customer restore` ended at the first marker, and reported no loss. Keys with leading zero bytes, such as big-endian integers, sort before the markers.

**Fix.** The file has the fields `idempotency_keys_base64` and `single_customer_keys_base64`, and the requests have the keys as bytes.
The result tells the kinds apart: a marker has no response, and an operator's result is a placement, a move, or a decline that names no operation or part.
The salvage skips the markers that do not fit, and continues up to its limit of 32 MiB.

**Cost.** Four bytes per key in an export page. A customer with more than 32 MiB of results and markers is restored through the listing of its keys, which needs `--yes` if the leader's copy of them is damaged.

**Limit.** The binary key 0xFF + K and an operator's key K of the same customer share a record, so the later request is refused as `idempotency_mismatch`.

**Tests.** `LostHistoryIT.exportKeepsBinaryIdempotencyKeys` and `SalvagedResultsTest`.
