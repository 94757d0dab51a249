# The example's `Reconciler` reported a wrong sum as exact

**Found by** a model that read the code for leads.

**Symptom.** After a pause above the feed's retention, a cut had 97,000 of 100,000 and `inexactCount` 0.

**Cause.** A snapshot after the cut counted as inexact only for a known resident, although that of a new customer can also stand for earlier changes.

**Fix.** Every such snapshot counts unless it has the known version, which is 0 for a creation.

**Test.** `ReconcilerTest`.

**Cost.** A customer who arrives just after a cut counts as inexact, and so does one whose creation has a raised version after a recovery.
