# Generated Java clients merged non-ASCII idempotency keys

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** Two payments with the keys `pago-é` and `pago-è` got 200, and one took effect.

**Cause.** The JDK's `Http1Request` encodes headers as US-ASCII, so both keys become `pago-?`.

**Fix.** `ClientDefects` refuses an unquoted key with `?` from the Java libraries. Refusing it from every caller would break
correct programs. A caller that overrides `User-Agent`, or quotes a non-ASCII key, is not detected.

**Cost.** A Java program whose keys contain a literal `?` must quote them. Both spellings are one key.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWithAReplacedCharacter`.
