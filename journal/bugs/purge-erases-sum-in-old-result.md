# A purge erases the sum in a result of release 0.4.0

**Found by** a model that tested the fixes of the request path.

**Symptom.** 0.4.0 committed a keyed put and add. After the upgrade and a purge, every repeat gets `outcome_unknown`, although the write has read nothing. It has no second effect.

**Cause.** [The purge of older results](purge-keeps-number-in-old-result.md) takes each number after a put for a value that a get has read.

**Open.** The result of 0.4.0 for a put and an add has the same fields and metadata as that of 0.3.0 for a put and a get of the same record. The hash of the request cannot be inverted.
A cluster's feature level does not say whether it has run 0.3.0. The erasure stays, because a card number that survives a purge is worse than an unknown outcome.
It affects only keys from before the upgrade, until they expire.

**Not built.** The purge could encrypt such a result with the request's hash, and keep only a hash of that. Only the same request could then read it. That keeps a derivative of a purged number on the disks, and changes how
backups and restores classify the result, in order to replace an answer that is safe.

**Test.** `PurgeOfPreviousResultIT` is expected to fail.
