# An erasure abroad made `region recover` exit with 1

**Found by** a model that tested the [links of erased parties](search-misses-part-of-restored-party.md#an-erased-party), which had caused it. No release has the bug.

**Symptom.** A customer moved abroad, paid somebody there and was erased. The recovery of its first jurisdiction listed it in `unchecked_customers`, and no remedy applied.

**Cause.** The recovery raises the local generation to the attempt of the erasure. The search took every link with a lower generation for one from before a lost move, also those of the last stay abroad.

**Fix.** The erasing jurisdiction sends the attempt with which that stay began (`LinkPage.last_arrival_attempt`). Only earlier links can precede a lost move.

**Test.** `SearchCoverageTest.erasureAbroadIsNoLostMove` failed before. It also requires the mark on a link that does precede a lost move.

**Cost.** One field in a reply that has links only from level 2 on.
