# A read limit refused the repeat of an applied write

Models that tested histories, the store and the Java client found it.

## Symptom

A payment with an idempotency key and `withMaxReadBytes` was applied. Its repeat failed as `TOO_LARGE`, which means "no
effect". Scans of 20 bytes also failed beside a deleted or preceding record of 200 KiB.

## Cause

The limit was set in the store for the whole command, so it covered the lookup of the stored result, which is larger than the
values read. The store also applied it to blocks that a cursor opens only for their keys.

## Fix

The lookup runs without the limit, and the store refuses only a block that holds one large record.

Exempting every replay would have let 8 MiB results past the HTTP gateway's memory reservation, which uses the limit to find
large requests. So the gateway sets the new request field `limits_replay`. It repeats every `TOO_LARGE` without a limit, so
its callers never see that refusal.

## Tests

`AdmissionTest.replaysAResultThatExceedsTheReadLimit`, `LargeValueReadTest.readLimitIgnoresPrecedingAndDeletedRecords`.

## Cost

One new field in the client protocol. A refused request may have read one block of up to 256 KiB beyond its limit.
