# One relayed read stopped a node

**Found by** a second model that tested roles and input on real processes.

**Symptom.** A request with `relay` in a frame of exactly 24 MiB stopped the follower that forwarded it.

**Cause.** Fields that a command ignores, such as the issuer of `get_move`, had no bound, and the envelope of the relay made
the frame too large.

**Fix.** A whole request has at most 9 MiB, which also covers fields that are added later.

**Tests.** `CommandValidationTest.refusesAnOversizedRequestWhicheverFieldHasTheBytes`.
