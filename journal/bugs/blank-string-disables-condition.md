# A blank string turned a condition off

**Found by** a model that tested unusual requests on real processes.

**Symptom.** `"min": " "` was accepted, and a balance went from 100 to -400. `if_version`, `if_absent` and `if_present` were
ignored likewise.

**Cause.** Jackson turns a blank string into null for `Long` and `Boolean`, even without `ALLOW_COERCION_OF_SCALARS`. Null
means no condition, and the check for nulls sees only null tokens.

**Fix.** The one mapper of all JSON input no longer accepts a blank string as empty.

**Tests.** Four rows of `TransactionJsonTest`.
