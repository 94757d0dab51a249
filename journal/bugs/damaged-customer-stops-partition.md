# One damaged customer stopped the writes of its partition

**Found by** a model that tested the known limits.

**Symptom.** One replica was down, one lagged, and a customer was damaged on the third. Writes of the partition's other
customers failed until the first returned, while `status` often reported `accepts_writes`.

**Cause.** The lagging replica acknowledges nothing before its merge ends, and the merge waits for an intact copy.
`JurisdictionHealth` counts reachable replicas with free space, and each newly elected leader counts until its first
commit times out.

**Fix.** After 4 s, a voter that a quorum needs ends its merge without that customer. It logs a
[marker](merge-limit-stops-writes.md), keeps its older records, and goes on asking for a copy. Adopting the damaged header was
rejected: it destroys an intact older state, and lets the replica acknowledge changes that it does not keep.

The two replicas now drop entries that the absent one has, but does not know to be committed. They can be the customer's last intact
copy. So a log's base also lists where earlier terms ended, for a [bounded number of terms](term-history-drops-needed-terms.md), and a merge first commits the local entries that this covers.

`accepts_writes` no longer counts a replica that must finish a merge first.

**Test.** `DamagedPartitionTest`. The known issues later still said that the partition stays unavailable. A second script for that got its write accepted.

**Cost.** A new field in the log's bases, in list replies and in a group's status. Writes still fail for the first 4 s.
`damageDoesNotDelayWritesOfAnotherCustomer` is expected to fail, and measures 3.8 s more than the same restart without damage. A shorter wait was not tried.
