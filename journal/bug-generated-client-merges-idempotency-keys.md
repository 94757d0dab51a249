# Generated Java clients merged non-ASCII idempotency keys

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** Two payments with the keys `pago-é` and `pago-è` got 200, and one took effect.

**Cause.** The JDK's `Http1Request` encodes headers as US-ASCII, so both keys become `pago-?`.

**Fix.** `ClientDefects` refuses a key with `?` from the Java libraries. The first version exempted quoted keys and recommended
quotes. A model that tested the fix showed that quoted keys merge as well.

**Open.** A Java caller that overrides `User-Agent` sends exactly the bytes of a correct program that repeats a request with the
key `pago-?`. No node can tell the two apart, and refusing both would break that program.

**Cost.** A Java program whose keys contain a literal `?` must set its own `User-Agent`.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWithAReplacedCharacter`. `refusesAReplacedCharacterFromAJavaCallerWithACustomUserAgent` is expected to fail.
