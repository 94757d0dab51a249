# Discarded entries hide a gap, or replace a surviving write (open)

**Found by** a model that tested the fixes of recovery.

**Symptom.** An isolated leader logs changes that are never committed. The majority re-homes the customer, and the former leader
receives only the new home's log. The other two regions then lose their disks. After `region recover`, no gap is listed, and

- with a discarded re-home, the customer is served with half of a transfer;
- with enough discarded writes, a replica applies those in place of an acknowledged write that the disk has, and the replicas
  differ at one sequence number. The simulator shows this case. It was not confirmed on real processes.

**Cause.** The recovery commits the discarded entries, and `Partition.tryApply` orders the three logs by sequence numbers alone.

**Fix.** None was tried, for lack of time. The first change after a re-home could name the term of its release. A change that is
skipped as old needs that check too.

**Test.** Two cases of `DiscardedEntryRecoveryTest` are expected to fail. The third is their control.
