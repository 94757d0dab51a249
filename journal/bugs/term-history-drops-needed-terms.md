# A long absence made a replica discard committed entries

**Found by** a model that read the [fix for damaged customers](damaged-customer-stops-partition.md), and reproduced in a unit test.

**Symptom.** After more than 1,024 terms, a returning replica took the end of its log for uncommitted. If those entries were the last intact copy of a
damaged customer's changes, it no longer repaired that customer.

**Cause.** A full term history dropped its oldest term. The history starts at the position of the slowest replica, so that is the term which it needs.

**Fix.** The history keeps its oldest 1,024 terms as well as its newest 1,024. An unbounded history was rejected, because every checkpoint rewrites it.
Keeping the entries of an unknown term was rejected too: nothing could commit them, so the merge would never end.

The history is incomplete in two more cases, which we found harmless by reading:

- A base of 0.2.0 lists no terms. That release acknowledged no entry beyond a change that it did not keep, so a second replica has each such change.
- Terms below the replicated index are removed. Every replica has logged those entries.

**Limit.** A term in the middle is still unknown. It matters only if one replica is absent for over 1,024 terms, a second one then leaves for over 1,024 more,
and a customer of its last entries is damaged on the third before the first has copied it.

**Test.** `TermHistoryTest`.

**Cost.** A base can list 2,048 terms instead of 1,024.
