# The simulator's feed timeout counted the reader's own pauses

**Found by** a full test run.

**Symptom.** Seed 288 ended with "the feed of br lacks the last state of customer A" after 60 s. The reader's position advanced with its pages until then.

**Cause.** The test was wrong. The seed drew a reader that pauses for seconds after each page, and needed 142 pages. It converged after 69 s, of which 49 s were its pauses.

**Fix.** In the final wait, each reader has the shortest pauses that a seed can draw. The timeout and the comparison are unchanged, and so is everything before that wait.

**Review.** Another model measured this, and accepted the change: the safety checks are the same, but such a seed now leaves the product nearly all 60 s, and verifies fewer cuts.

**Test.** Seed 288 failed without the change at `537e903f`. Later commits have shifted that seed, which now passes either way.
