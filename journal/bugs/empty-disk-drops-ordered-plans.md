# An empty disk dropped the plans of a recovery, which then never ended

**Found by** the simulator: seed 17704 at commit `fc4a5db3`.

**Symptom.** A second `region recover` neither ended nor failed, and the recovery of another jurisdiction waited for it.

**Cause.** An empty disk stored the order for incarnation 3, and then heard from its peers and joined their incarnation 2. `Incarnations.start`
cleared the ordered plans, whichever incarnation they belonged to. The disk started incarnation 3 without a plan, and never voted.

**Fix.** The start of an earlier incarnation keeps the plans. No other part of an order is cleared at a start.

**Test.** `DiskLossDuringRecoveryTest.emptyDiskKeepsOrderedPlansWhenItJoinsPreviousIncarnation`. The seed passes at its commit with this change alone.

**Cost.** None.
