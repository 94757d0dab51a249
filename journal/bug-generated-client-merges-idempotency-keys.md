# Generated Java clients merged non-ASCII idempotency keys

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** Two payments with the keys `pago-é` and `pago-è` got 200, and one took effect.

**Cause.** The JDK's `Http1Request` encodes headers as US-ASCII, so both keys become `pago-?`.

**Fix.** `ClientDefects` refuses every key with `?`. A corrupted key has exactly the bytes of a key with a literal `?`, so no node can tell the two apart.

Two narrower versions failed, each shown by a model that tested it. The first exempted quoted keys, which merge as well. The second
refused only three `User-Agent` values. Reactor Netty, Jetty, Apache's asynchronous client and any program with its own `User-Agent` still lost a payment.

**Cost.** An HTTP program whose keys contain a literal `?` must change them. The changelog has the step.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWithAReplacedCharacter` and `refusesAReplacedCharacterFromAJavaCallerWithACustomUserAgent`.
