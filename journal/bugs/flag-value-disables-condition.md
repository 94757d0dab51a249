# `--if-absent=` overwrote a record

**Found by** a second model that tested roles and input on real processes.

**Symptom.** `put` with `--if-absent=`, `--if-absent=false` or `--if-present=false` wrote without a condition.

**Cause.** Picocli lets a flag take a value unless its arity is explicit, and reads an empty value as false.

**Fix.** The two flags take no value.

**Tests.** `MainTest.refusesAValueThatWouldTurnAConditionOff`.
