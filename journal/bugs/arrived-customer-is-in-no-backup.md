# A customer who has just arrived is in no backup

**Found by** a model that tested the documented limits of backups.

**Symptom.** A customer moved while the destination's agent was down, or just before it had read the arrival. The destination then lost all disks. After the seed the customer was `lost`, and no file anywhere had its records.

**Cause.** The source's agent erased the history with the first header of the departure.

**Fix.** It [keeps the history until a later backup exists](../backup-during-move.md). `backup export --departed` reads it, for `customer restore`.

**Cost.** Between two jurisdictions with agents, `done` waits for a checkpoint of the destination's agent, and without a bound while all its agents are down or full. A purge that is unfinished
when its customer leaves waits as well.

**Tests.** `DepartedHistoryTest` covers the loss of the destination, a seed and a recovery of the source, erasures, returns, a third jurisdiction, a removed agent and two full ones.
`LostMovesIT` runs the export. Four older tests awaited `done` while the destination's agent was stopped or full, and now await the arrival.
