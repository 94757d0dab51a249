# A key from a pipe was refused

**Found by** a model that tested the clients.

**Symptom.** `--key <(command)` worked in 0.2.0, and then failed with "does not hold an unencrypted PKCS#8 key". A named pipe hung. It was never released.

**Cause.** The new reloading of credentials read each file once to detect changes, and again to parse it.

**Fix.** Only regular files are read for comparison, and a client reloads only if all three files are regular.

**Test.** `ClientFaultTest.readsItsKeyFromAPipe`.

**Cost.** None.
