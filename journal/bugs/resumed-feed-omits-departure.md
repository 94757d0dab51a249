# A resumed feed omitted the departure of a customer whose snapshot it had sent

**Found by** a model that tested the feed and its readers.

**Symptom.** `feed read` was ended between the output of a page of its first snapshots and the checkpoint. A customer of that page was erased. The repeated command
exited with 0 and never printed `departed`, so the reader's copy kept the records. Any reader that stores events before its cursor had the same gap.

**Cause.** Until a partition's first window was read, the cursor had no time for it. A new first window reported only departures after its own end.

**Fix.** A feed from a snapshot records each partition's closed time at its opening, in the cursor's existing `min_end_time`. A first window reports all later departures.
No format changes. A client or node of 0.4.0 keeps the gap.

**Cost.** Opening from a snapshot needs a quorum in every partition, as opening from now does. A reader can get `departed` for a customer of whom it has no snapshot.

**Test.** `FeedTest.reportsDepartureToReaderThatRepeatsItsFirstPage`. The new timing showed that the simulated reader did not accept `not enabled` for a request that it had sent
before the feed was enabled; it now does.
