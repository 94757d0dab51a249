# Operator commands reported `unavailable` and took effect

**Found by** a model that tested the clients.

**Symptom.** Two regions stopped during a `cert revoke` or a `node drain`. The command failed with the definite code `unavailable`, and the change appeared when the regions returned.

**Cause.** The node ended every retry loop on the catalog as `unavailable`, also after a write that had succeeded or had an unknown outcome. The command line did the same for a request without a response, and reported only the last node's refusal.

**Fix.** Both count the attempts that may have written, and after one they report every failure as `outcome_unknown`. The same mistake elsewhere: `node drain --wait` and a keyed `customer move --wait` now wait through an outage, and a file that cannot be written after a change is `io_error`.

**Test.** `CatalogSessionTest`, `AdminClientTest`, `CommandOutcomeIT`. The keyed move has no test of its own.

**Cost.** None.
