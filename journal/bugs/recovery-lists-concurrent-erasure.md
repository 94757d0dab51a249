# A recovery listed an erasure that happened while it ran

**Found by** one run of the [long fault test](membership-run-does-not-settle.md). At 102 s, overlapping recoveries of us and br from complete
copies gave a `recovery` violation: us listed a customer in `unrepeated_erasures`. We did not have that run's files, and its seed did not repeat the
violation in two further runs. The cause below was derived from the code, and repeated in the simulator only.

**Effect.** A false report, which tells the operator to erase the customer again. No jurisdiction served the customer. The recovery also omitted the
erasure's notice, but the home repeats that until every jurisdiction has stored it.

**Cause.** An inventory page is no snapshot. The home answers that it serves the customer, and then erases it. The third jurisdiction answers later, with the notice
of that erasure. Together they look like a restored erasure of an id that is in use again. A recovery of the third jurisdiction, or a cut link, delays its answer.

**Fix.** Such an erasure counts only if two consecutive pages show it, like an unclaimed arrival. The second query follows the erasure, so the home reports it.

**Test.** `ErasureDuringRecoveryTest` has the script, and random moves, aborts, cut links and an erasure during two overlapping recoveries. Before the fix, a
search of seeds 1 to 1,000 that we ended after 200 s found this report in six seeds, which the test keeps, and no other failure. With the fix, all 1,000 pass.

The first script cut the link before the recovery had begun to reconcile, and passed without the fix.

**Cost.** One more round trip for a page that has such an erasure, and one more header lookup for each listed customer. Neither was measured.
