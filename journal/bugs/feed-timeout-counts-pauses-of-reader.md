# The simulator's feed timeout counted the reader's own pauses

**Found by** a full test run.

**Symptom.** Seed 288 ended with "the feed of br lacks the last state of customer A" after 60 s. The reader's position advanced with its pages until then.

**Cause.** The test was wrong. The seed drew a reader that pauses for seconds after each page, beside a backlog of thousands of changes.

**Fix.** In the final wait, each reader has the shortest pauses that a seed can draw. The timeout and the comparison are unchanged, and so is everything before that wait.

**Test.** Seed 288 failed without the change.
