# `status` showed a healthy jurisdiction as down

**Found by** a model that followed the runbook. **Open; no fix has been tried.**

**Symptom.** After `cert revoke` of the first region's admin certificate, `status` exited with 0 and `serving: false`. Only a warning named the revocation.

**Cause.** `StatusCommand.fetchStatus` turns every refusal into a status without reports. `JurisdictionReports.fetch` may do the same.

**Proposed fix.** Print the other jurisdictions, and exit with the refusal.

**Test.** `RevokedStatusIT`, expected to fail.
