# Generated Java clients merged non-ASCII idempotency keys

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** Two payments with the keys `pago-é` and `pago-è` got 200, and one took effect.

**Cause.** The JDK's `Http1Request` encodes headers as US-ASCII, so both keys become `pago-?`.

**Fix.** `ClientDefects` refuses every key with `?`. A corrupted key has exactly the bytes of a key with a literal `?`, so no node can tell the two apart.

Two narrower versions failed, each shown by a model that tested it. The first exempted quoted keys, which merge as well. The second
refused only three `User-Agent` values. Reactor Netty, Apache's asynchronous client and any program with its own `User-Agent` still lost a payment.

**Open.** Jetty 12 sends a space instead, which is refused with its `User-Agent`. No general fix is possible. Whitespace around a value is not part of it in HTTP,
so the request equals one with a shorter key. Refusing inner spaces from every caller would break keys such as `order 17`, and leave that case.

**Cost.** An HTTP program whose keys contain a literal `?`, or with Jetty a space, must change them. The changelog has the step.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWithAReplacedCharacter` and `refusesAReplacedCharacterFromAJavaCallerWithACustomUserAgent`.
`refusesAnIdempotencyKeyWhoseLastCharacterJettyHasReplaced` is expected to fail.
