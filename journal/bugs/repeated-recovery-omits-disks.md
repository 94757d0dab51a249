# A repeated `region recover` listed no disks to retire

**Found by** a model that read the code of recovery. It was reproduced on real processes.

**Symptom.** After a finished recovery, the repeated command had an empty `disks_to_retire`, although moves and erasures still waited for lost disks.

**Cause.** The result for a serving jurisdiction had a constant empty list.

**Fix.** It lists the disks from the nodes' statuses, as a first run does.

**Test.** `RepairIT.reconcilesThreeRestoredRegionsBeforeTheyServe`.
