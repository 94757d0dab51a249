# A seed halved transfers without a report

**Found by** a model that tested the disclosed limits. After a seed, two served balances did not add up if one party had been purged, had left, had arrived, or had a gap in its history.

**Cause.** A seed served an earlier or a later state like an exact one, and could not undo the part of a customer who had left. Backups had no links, so no search found the other side.

**Fix.** Backups have the links, and a seed quarantines and lists each resident whom they do not prove whole. [The design](../links-in-backups.md) has the costs, and what remains open.

**Tests.** The four `SeedConsistencyTest.servesNoHalfTransfer` tests failed before. Others there show that whole customers are served, and `RandomSeedTest` mixes the triggers.
