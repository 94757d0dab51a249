# The HTTP gateway's heap kept contents after `done`

**Found by** two models, which tested moves and the clients.

**Symptom.** After `done`, a dump of the live heap had a customer's id, record key and idempotency key.

**Cause.** There were three holders. Netty's decoder keeps the last lines of an open connection in a buffer. The JDK's
SHA-256 copies a read-only `ByteBuffer` into an array that it keeps. Jackson shares the field names of all documents,
including refused ones.

**Fix.** `RequestDecoder` zeroes that buffer, `Digester` passes an array, and `StrictJson` shares no field names.

**Test.** `RetainedContentsTest`.

**Cost.** Jackson now uses its character parser for request bodies. That was not measured.
