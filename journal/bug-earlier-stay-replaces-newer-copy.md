# Two recoveries served an earlier stay and erased a newer copy

**Found by** a model that tested the fixes of recovery, on real processes (6 of 6 customers). **Open; no fix has been tried.**

**Symptom.** A is copied, a customer moves to B and is written, and B is copied. The customer moves to C and back to A. A and B are
restored and recovered together. A serves the state before the write, B erases its newer copy, and neither command lists the customer.

**Cause.** C's hint makes A the newest location. `LastCopy.isHomeWithoutRecords` accepts a copy of any generation there, so B does not wait.
`CustomerResolver.keep` serves A's copy although B's record has `hasRestoredCopyAfter`.

**Proposed fix.** B waits while A has not reconciled and A's own location precedes B's generation. A then marks the customer as lost, and B
claims it. Generations alone do not order the copies: a claimed or earlier recovered copy keeps its old one, and can have newer writes.

**Test.** `EarlierStayRecoveryTest`, expected to fail.
