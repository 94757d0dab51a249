# One page of the feed stalls the checkpoints of a nearly full agent

**Found by** a model, when other changes had shifted the timing of `BackupRetentionTest`.

**Symptom.** A full agent never dropped its expired history, and its last checkpoint never ended.

**Cause.** The agent checked its space before it requested a page, but not against the page's size. A page that exceeded the store's reserve could not be saved, and the cleaner depends on checkpoints.

**Fix.** The agent drops a page that has no room, and counts as full until it has. The position does not pass that page. Two first rules were too strict for that test:
one left the whole reserve free, and one assumed twice the page for merges even in an almost empty store.

**Test.** `BackupRetentionTest.dropsExpiredHistoryOnFullVolume` fails without the fix.
