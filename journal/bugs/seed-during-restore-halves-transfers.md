# A seed at a time during a `backup restore` halves transfers

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** One command undid 50 transfers. A seed at a time between its first and its last change served 49 of them at one party, and reported nothing.

**Cause.** The audit compared a part that a later restore has changed only with inexact and departed counterparts.

**Fix.** It compares such a part with every counterpart, and quarantines the customer whose restore the seed lacks.

**Cost.** One query per part that a restore after the seed's time has changed.

**Test.** `SeedConsistencyTest.quarantinesPartyWhoseRestoreFollowsSeedTimeIfCounterpartIsRestored` fails without the fix.
