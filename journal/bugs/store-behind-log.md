# A store that was older than its log was trusted

**Found by** models that tested the disks and the recovery, on real processes.

**Symptom.** A copy of a running node took the store before the log, with a checkpoint between them, or the store's files
vanished. The node became healthy, also with `--restored`. Quorum reads were stale, and the followers skipped a new payment
because its sequence number was used.

**Cause.** Nothing compared the store with the log. Only a store that reported damage had to merge.

**Fix.** `StoreCommits` logs the store's commit number at each start and after each checkpoint, before a truncation or a merge
drops entries. A store below that number is durably marked as damaged. Its next commit gets a higher number, so the missing
files cannot return later and pass. A log without such a record is trusted, unless [a tool has replaced the store](replaced-store-trusted-at-upgrade.md).

- The number alone missed a copy that took the log's manifest after its segments. The record therefore also names the
  truncation that it allows, and an untrusted start merges unless it finds that record. This covers copies of older releases too.
- Treating a missing manifest as damage was rejected: an idle shard has none.
- We first waived the merge during `region recover`, for fear of a deadlock behind a leader with the oldest checkpoint. The test
  of that case passed without the waiver, so it was removed.

**Tests.** `StoreBehindLogTest`, and the simulator's `NON_ATOMIC_COPY` and `STORE_LOSS`.

**Cost.** Log format 5, and one small record per checkpoint.
