# A recovery still decides three cases without proof (open)

**Found by** the model that built [the quarantine](../quarantine.md). Another model reproduced all three, which the [README](../../README.md#known-issues) lists.

**State.** [The patch](recovery-lacks-three-proofs.patch) has fixes and tests. With it, the scripted recovery tests and 100 seeds passed on an earlier commit.
Its merge with the bounded steps in `RecoveryCoordinator` has not been compiled. The linters, `QuarantineIT` and the planted bugs of `ForkedHistoryTest` have not run
with it, and its changes to existing fault tests have had no second check.

`ForkedHistoryTest` skips the moves that show the second fault, because its seed 59 failed. That weakens the test, and must be undone with the fix.

The patch needs these lines in the changelog:

- A customer with `ambiguous_erasure` can be neither released nor restored. Import its export under an unused id, and erase it.
- A move or an erasure is `done` only after a quarantined duplicate of the id is erased on every disk.
- A recovery from copies that predate an erasure by 0.3.0 needs `--receipts` or `--audit-logs`. Without them, only recovery number 1 repeats the erasure.
