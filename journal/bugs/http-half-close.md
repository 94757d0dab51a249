# An HTTP write followed by a half-close got no response

**Found by** a model that tested the released version.

**Symptom.** A caller sent a complete write and shut down its output. The write took effect, and the connection closed
without a response.

**Cause.** Netty closes a channel at the end of its input. Its BoringSSL engine also closes the output when it reads
`close_notify`, so allowing half-closure is not enough.

**Fix.** `InputGate` precedes the TLS handler. It passes one record at a time, and holds further records and the end of
the input while a request executes.

**Test.** `HalfCloseTest`.
