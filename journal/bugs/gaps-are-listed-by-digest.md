# `export` does not take the digests that `region recover` lists (not changed)

**Found by** a model that tested the fixes of recovery.

**Symptom.** `region recover` lists the customers with a gap by digest, and `export DIGEST --include-gaps` is rejected.

**Cause.** Reports and logs hold no ids, because an id counts as contents. An export line and a restore need the id.

**Decision.** No request maps a digest to its id, and adding one would be a new feature that reverses the pseudonym in every log and receipt.
Nothing is lost or answered wrongly. The runbook now says how to find the ids: a plain export rejects the lines of these customers.
