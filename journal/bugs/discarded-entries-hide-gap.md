# Discarded entries hid a gap, or replaced a surviving write

**Found by** a model that tested the fixes of recovery.

**Symptom.** An isolated leader logs changes that are never committed. The majority re-homes the customer, and the former leader
receives only the new home's log. The other two regions then lose their disks. After `region recover`,

- with a discarded re-home, the customer was served with half of a transfer, and no gap was listed;
- with enough discarded writes, a replica applied those in place of an acknowledged write that the disk had, and the replicas
  differed at one sequence number (only in the simulator);
- if the former leader had copied the customer, discarded writes were applied on top of the complete copy.

**Cause.** The recovery commits the discarded entries, and they had the same sequence numbers as the changes that replaced them.

**Fix.** A leader's first change of a customer skips 65,536 sequence numbers times its term (`SequenceOffsets`). A group has fewer
uncommitted changes than that, so the committed branch is always above the discarded one. The existing rules do the rest in any
order of the three logs: a surviving write follows a gap, a discarded write is older than a copy, and a merge takes the committed branch.
Versions still overlap, so a copy is no delta during or across a recovery.

| Rejected by reasoning | Why |
|---|---|
| Each change names its predecessor, or the term of its release | It detects the fork, but a replica that has applied more discarded entries would have to lower its sequence number. Merges would prefer its state. |
| Truncate the uncommitted end of the elected log | The lost regions may have committed and acknowledged it. |
| Skip numbers only in a re-home | A merge or a repair can also put a newer copy beside discarded entries. |
| Derive the offset from the entry's term, without a field | A replica that lacks exactly that many changes would see no gap. |

**Test.** `DiscardedEntryRecoveryTest`. We found no schedule in which a delta is applied to discarded writes, so its test only
requires that none is sent. With a disaster in every run, 950 seeds passed, of which 7 closed a gap.

**Cost.** `Change.sequence_offset`, and a few bytes more per encoded sequence number. A recovery copies changed customers whole, and so does a
replica that is itself recovering. The store rounds a delta floor up to 24 significant bits, so after many terms a replica that is just above that floor gets a full
copy too. Entries that 0.2.0 logged have no offsets.
