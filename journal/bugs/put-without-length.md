# A PUT without a length stored an empty value

**Found by** a model that tested the HTTP API on real processes.

**Symptom.** A `PUT` of a record with a body but without `Content-Length` was answered with 200, and stored an empty value.

**Cause.** HTTP/1.1 gives a request without a length or chunked encoding an empty body, and an empty value is legal.

**Fix.** Such a `PUT` is `invalid_argument`. The other endpoints with a body need JSON, so they refused it already.

**Cost.** An empty value needs `Content-Length: 0`.

**Tests.** `CommandValidationTest.refusesAValueWithoutALength`.
