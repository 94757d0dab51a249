# A stream's window stayed at its minimum after its path became longer

**Found by** a model that read the code.

**Symptom.** In a unit test, a round trip that rose from 20 to 150 ms left the window at one batch. Later streams to that peer inherit it.

**Cause.** `CongestionWindow` took all latency above the lowest ever seen for queueing.

**Fix.** After 5 s at its minimum, the window takes the present latency as that of the path. Forgetting it periodically was rejected, because
the stream's own queue would then grow with each period.

**Test.** `CongestionWindowTest`.
