# A move could not be resumed while a third jurisdiction was down

**Found by** a model that tested the command line.

**Symptom.** With `br` down, the repeat of `customer move` from `eu` to `us` failed as `unavailable` for each customer who had arrived.

**Cause.** The command asks every jurisdiction for the move that has brought the customer, and failed on any outage.

**Fix.** An outage counts only if no jurisdiction returns the move. A source returns it only while the customer has not left the destination.

**Test.** `BulkMoveIT.resumesWhileAThirdJurisdictionIsDown`.
