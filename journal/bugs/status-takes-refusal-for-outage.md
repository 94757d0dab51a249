# `status` showed a healthy jurisdiction as down

**Found by** a model that followed the runbook.

**Symptom.** After `cert revoke` of the first region's admin certificate, `status` exited with 0 and `serving: false`. Only a warning named the revocation.

**Cause.** `StatusCommand.fetchStatus` turned every refusal into a status without reports.

**Fix.** The command prints the other jurisdictions, and exits with the refusal.

**Elsewhere.** `disk list` and `move list` warned that the jurisdiction was not serving, and `node list` named no cause. All three now
say why no connection was accepted. `node list` still shows such nodes as `unreachable`, because the Java client reports a refused handshake as `unavailable`.

**Cost.** `status` exits with 1 in this case.

**Test.** `RevokedStatusIT`.
