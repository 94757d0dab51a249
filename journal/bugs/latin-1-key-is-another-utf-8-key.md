# A batch's key pays twice if its ISO-8859-1 bytes are valid UTF-8

**Found by** a model that tested the [fix of batches' keys](batch-key-differs-in-header.md).

**Symptom.** A payment with the key `Zuschuß§12` in a batch was repeated alone from Python, and the balance fell twice.

**Cause.** The header's bytes were valid UTF-8 of another text, so its check accepted them.

**Fix.** A batch refuses such a key. The header cannot, because those bytes are also the correct spelling of that other text.

**Cost.** A program with such a key gets 400, and must change it.

**Test.** `HttpBatchTest.refusesAKeyThatTheHeaderCannotRepeat`.
