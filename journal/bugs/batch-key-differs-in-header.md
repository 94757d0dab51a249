# A batch's key paid twice when a header repeated it

**Found by** a model that tested formats and typed files.

**Symptom.** A payment with the key `überweisung-17` in a batch was repeated alone from Python. Both got 200, and the balance fell twice.

**Cause.** A batch encodes its keys as UTF-8. The header kept its bytes, which Python and Node.js send as ISO-8859-1. A batch also accepted keys that
no header can repeat: with a space, `?`, a control character or an unmatched quote. A library that trims header values makes another key of `pay-1 `.

**Fix.** A write's header must be UTF-8, and `ClientDefects` gives a batch's keys the header's rules. Converting such a header was rejected:
it guesses the encoding, and a retry would miss the result that 0.4.0 has stored under the original bytes.

**Cost.** Programs with such keys get 400, and must change them. The changelog has the step.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyThatIsNotUtf8` and `HttpBatchTest.refusesAKeyThatTheHeaderCannotRepeat`.
