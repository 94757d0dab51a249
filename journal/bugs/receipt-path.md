# An erasure with a mistyped `--receipt` failed as `invalid_argument`

**Found by** a model that tested the clients.

**Symptom.** `customer erase --receipt MISSING/file` erased the customer, and then failed with a code that means no effect.

**Cause.** The path was first used after the erasure.

**Fix.** It is checked with the other arguments. A later failure is `io_error`, and says how to fetch the receipt.

**Test.** `MainTest.refusesAnArgumentThatWouldHaveNoEffect`.

**Cost.** None.
