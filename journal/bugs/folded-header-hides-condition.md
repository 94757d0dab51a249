# A header line with a leading space lost its condition

**Found by** a second model that tested roles and input on real processes.

**Symptom.** A `PUT` whose `If-None-Match` line began with a space was executed without the condition.

**Cause.** Netty supports obsolete line folding, so the line became part of the previous header.

**Fix.** `RequestDecoder` refuses a head with such a line.

**Cost.** One more pass over each request head.

**Tests.** `CommandValidationTest.refusesAConditionInAFoldedHeaderLine`.
