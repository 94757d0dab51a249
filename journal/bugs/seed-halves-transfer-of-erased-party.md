# A seed halves an unread transfer with a customer who was then erased

**Found by** a model that reviewed the links in backups.

**Symptom.** The agent's feed lagged. A customer received a transfer and was erased. After a seed, the payer was served without its debit, and nothing was reported.

**Cause.** An agent stores an erasure ahead of its position in the feed, and the erasure had removed the only link that named the payer.

**Fix.** From level 2 on, an erasure's `Move` has the counterparts of the links after the lowest restore point of the agents, unapplied ones included. The agent keeps them in the tombstone, and the seed
quarantines those residents. The nodes drop them when the erasure is `done`, and the agent's cleaner once its restore point has passed them, so no tombstone keeps the digests.
Beyond 256 counterparts or 2,048 links, the seed quarantines every resident, until the agent has caught up. A damaged customer contributes only the links that were readable.

Waiting for the feed before the agent signs was rejected by reasoning: a full agent would block erasures.

**Cost.** An erasure in a jurisdiction with an agent scans the customer's latest links, and its header has up to 8 KiB more until `done`. A counterpart that only read is quarantined too.

**Tests.** `SeedConsistencyTest.quarantinesPayerOfCustomerWhoWasErasedAfterRestorePoint` failed before. `keepsLinksOfErasedCustomerOnlyUntilRestorePointHasPassedThem` covers a restart and the removal.
