# A refused creation marked its id as used

**Found by** a second model that tested roles and input on real processes.

**Symptom.** The retry of a creation with whitespace around its name was refused. From then on a creation got
`customer_exists`, and a locate `customer_not_found`.

**Cause.** A failure after an unknown outcome is stored to make it definite, which gave the absent customer a header.

**Fix.** That refusal depends only on the id, so it is reported as definite without being stored.

**Tests.** `CommandValidationTest.aRefusedCreationLeavesNoCustomer`.
