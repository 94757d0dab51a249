# A generated Java client stored a file's path

**Found by** a model that tested the HTTP API and generated clients.

**Symptom.** `putRecord` of OpenAPI Generator's `native` library got 200, and the record held the quoted path.

**Cause.** The generator's template serializes every body other than a string with Jackson, a `File` too. A string schema
would take binary values from every other generated client.

**Fix.** `ClientDefects` refuses a quoted absolute path that arrives with that library's three headers. The description is
unchanged, so this covers clients that are already generated. One that overrides these headers is not detected.

**Cost.** A hand-written program with the same headers and such a value must change its `Accept` header.

**Test.** `HttpConnectionTest.refusesAFilePathOnlyFromTheGeneratedClient`.
