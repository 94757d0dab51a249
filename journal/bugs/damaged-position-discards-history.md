# Damage to an agent's position makes all earlier times unreadable

**Found by** a model that tested the backups.

**Symptom.** After one flipped bit in the record with the feed positions, the agent started without a warning, and refused every earlier time. Without the nodes, no seed was possible.

**Cause.** `BackupShard.readState` replaced a damaged state by an empty one, and the earliest time and the restore point are part of it.

**Fix.** The header of that record has a copy. A header is stored apart from the records, and parity corrects it. The agent starts from the copy, and logs a warning. If release 0.4.0 has
written the damaged record, there is no copy, and it refuses to start. A second record was rejected by reasoning: the store marks all records of a digest together, and release 0.4.0
would take a second digest for a customer.

**Cost.** Each checkpoint writes the positions twice.

**Test.** `BackupSeedTest.seedsEarlierTimeAfterDamageToFeedPositions` fails without the fix. `BackupChecker` no longer lets damage excuse a lost restore point.
