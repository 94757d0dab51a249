# An agent opened an incomplete or moved repository

**Found by** two models that tested the backups, and followed the manual's step for another volume.

| Symptom | Cause |
|---|---|
| Without `store-0`, the agent started empty, and signed erasures while the old store kept the records. | It created a missing store. |
| One start while a segment or the manifests were absent was refused, but the complete repository never started again. Up to 40 of 40 values were zeroed. | A store's open is made for a node with peers: it drops what is missing, and overwrites what is unlisted. The agent refused only afterwards. |
| After `mv data` to another volume, an erasure was `done` while the old device had the card number. | Nothing bound the disk id to the files. |

**Fix.** `RepositoryCheck` reads the manifests before any store is opened. `first-start.json` records that the stores exist, and the label's inode number and birth time.
It is a file of its own, because 0.4.0 refuses a label with another field. It is outside `data`, which an interrupted move splits.

A model that tested this found two gaps. Without that file, as after an upgrade, one missing store counted as new; now a segment in any store requires all. A segment of full
size with a zeroed footer left the marker `damaged` behind; a refused start now removes the marker that it has created.

A third model found that the search for segments failed at an unreadable `lost+found`, and that deleting `first-start.json`, which was the first way to confirm a move, let
an agent without any store start empty. The search now lists only the stores, and the confirmation is a file of its own.
An agent of 0.4.0 that had lost all its stores still looked new. `backup add` now writes `never-started`, without which no start creates a store.

**Cost.** After a move, the operator must destroy the old volume and create `former-volume-destroyed`; no receipt records this. An agent that 0.4.0 has added and never run needs `touch never-started`. A move that is missed at the first start of
this version stays unnoticed, as does one where the agent cannot write to its own directory.

**Test.** `BackupStartIT.refusesToStartWithoutAnyStoreAlthoughNoStartIsRecorded`, `BackupStartIT.looksForSegmentsOnlyInItsStores`, `BackupStartIT.refusesToStartWithoutAStore`, `refusesToStartWithoutOneOfTwoStoresAlthoughNoStartIsRecorded`, the `keepsItsRepositoryIf...` tests and `startsOnACopyOnlyOnceTheOriginalIsDestroyed`.
