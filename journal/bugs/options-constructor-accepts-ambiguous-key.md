# The constructor of the options accepted an ambiguous key

**Found by** a model that tested the clients.

**Symptom.** A payment with `new RequestOptions.Values(Contents.ofUtf8("Zuschuß§12"), false)` paid again when Python repeated it in a header.

**Cause.** [The earlier fix](ambiguous-key-outside-batch-pays-twice.md) checked only in `withKey`.

**Fix.** The constructor checks, so every way to make options does.

**Cost.** One decoding of each key. A client of 0.4.0 still accepts such a key.

**Test.** `RequestOptionsTest.refusesKeyThatAHeaderWouldTurnIntoAnother` failed without the fix.
