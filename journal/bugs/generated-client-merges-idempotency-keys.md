# Generated Java clients merged non-ASCII idempotency keys

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** Two payments with the keys `pago-é` and `pago-è` got 200, and one took effect.

**Cause.** The JDK's `Http1Request` encodes headers as US-ASCII, so both keys become `pago-?`.

**Fix.** `ClientDefects` refuses every key with `?`. A corrupted key has exactly the bytes of a key with a literal `?`, so no node can tell the two apart.

Two narrower versions failed, each shown by a model that tested it. The first exempted quoted keys, which merge as well. The second
refused only three `User-Agent` values. Reactor Netty, Apache's asynchronous client and any program with its own `User-Agent` still lost a payment.

Jetty 12 sends a space instead. At first it was refused only with Jetty's `User-Agent`, and we wrongly concluded that a node cannot see a space at either end
of a value. Jetty writes `Idempotency-Key: pay- ` as it is, and only Netty trims it. `RequestDecoder` now finds that whitespace in the raw head, and every
key with a space is refused. A proxy that trims headers hides the outer spaces of a bare key, so the examples quote their keys.

**Cost.** An HTTP program whose keys contain a literal `?` or a space, such as `order 17`, must change them. The changelog has the step.

**Test.** `HttpConnectionTest.refusesAnIdempotencyKeyWithAReplacedCharacter`, `refusesAReplacedCharacterFromAJavaCallerWithACustomUserAgent`,
`refusesASpaceInAnIdempotencyKeyFromEveryUserAgent` and `refusesAnIdempotencyKeyWhoseLastCharacterJettyHasReplaced`.
