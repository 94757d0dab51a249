# Leads on discarded entries

A model that reviewed `bugs/discarded-entries-hide-gap.md` and `bugs/recovery-executes-cancelled-erasure.md` reported three leads.

| Lead | Outcome |
|---|---|
| `DiscardedTombstones` keeps only a customer's last clear. | Refuted by reading. A clear has a placement, and a leader proposes nothing for that customer until it is applied. The search covers one term, so every clear but the last was committed. |
| A re-home between two groups that one shard leads is followed by no offset. | Confirmed: the release has a reading of the shard's own clock, which `SequenceOffsets` took for a change of the new group's leader. The release now advances that group's first reading. |
| A reconciliation adds no offset. | Confirmed, so the changes of two of its leaders had the same sequence number. It now adds the offset. |

`SequenceOffsetTest` shows both missing offsets. We reproduced no wrong answer from either. Versions cannot repeat through them, since each
recovery raises versions to its floor. The second lead needs a deposed leader with a valid lease, and so a stopped clock. The third needs another
recovery from a disk with the discarded change.

**Cost.** While a shard leads two groups of a partition, each re-home between them makes the next change of every customer of the receiving group skip numbers again.
