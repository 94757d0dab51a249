# A slow upload for a moved customer never got its hint

**Found by** a model that tested [the fix of slow uploads](slow-response-outlasts-erasure.md), which caused it.

**Symptom.** A caller that reads only after sending got a transport error instead of 421 whenever its upload took more than 5.5 s.

**Cause.** The node answered early, and closed the connection 5 s later although the body was still arriving.

**Fix.** After such a denial, it discards the input until none has arrived for one period of 5 s.

**Cost.** The connection stays open as long as the caller sends. It holds no contents.

**Test.** `HttpConnectionTest.discardsDeniedUploadUntilItPauses` failed without the fix.
