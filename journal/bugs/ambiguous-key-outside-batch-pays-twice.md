# A key that has two valid encodings paid twice outside a batch

**Found by** a model that tested the [fix of a batch's keys](batch-key-differs-in-header.md).

**Symptom.** A payment with the key `Zuschuß§12` from the command line, or in a UTF-8 header, was repeated from Python. The balance changed twice.

**Cause.** The ISO-8859-1 bytes of that text are the UTF-8 of another one. Only a batch refused such a key.

**Fix.** The header and the Java client's text keys, which the command line uses, have the same rule. Only the ISO-8859-1 spelling is then accepted. A key that is given as bytes is not checked.

**Cost.** Programs with such a key get `invalid_argument`. The changelog has the step.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWhoseOtherEncodingIsAccepted` and `RequestOptionsTest.refusesKeyThatAHeaderWouldTurnIntoAnother`.
