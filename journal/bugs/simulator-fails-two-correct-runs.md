# Two seeds failed for limits of the simulator

**Found by** a full test run.

**The checker's budget.** Seed 95 ended with `SEARCH_EXHAUSTED`. A scan was the first to read a balance after more than a dozen adds with unknown outcomes. The search pruned a state only
for a transaction's results, so it tried each subset of those adds at each later position. Four times the budget did not finish in 80 s. It now also prunes by the versions and values of scans,
and finds a valid order (`HistoryCheckerTest.checksScanAfterManyUnknownAdds` fails without it). Pruning can only discard orders, so the checker accepts no history that it refused before.

**Extents above the segment size.** Seed 1000038 did not finish an erasure on full disks. It draws extents of 4,623 bytes and segments of 4,096. A checkpoint counted on two spare segments, but its
extent needed a file of 5,480 bytes, so the store stalled, purges included. By default a segment has 16 MiB, and a stored value at most 15. This was a fault of the store, which [now counts such files](erasures-on-full-disks.md#background-work-used-up-the-reserve-of-purges).
