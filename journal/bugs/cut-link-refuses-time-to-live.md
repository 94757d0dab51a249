# A cut link and one wrong clock made puts with a time to live unavailable

**Found by** a model that tested the fix of [wrong clocks beside a silent region](wrong-clock-beside-silent-region.md), on real processes. That fix caused it.

**Symptom.** All regions were up. A node that could not reach one of them restarted with a clock that was 5 s slow, and refused every put with a time to live.

**Cause.** A node sent its reference only while it lacked a region itself. The restarted node's only peer had all three.

**Fix.** Every heartbeat carries the reference.

**Cost.** About 8 bytes per heartbeat.

**Test.** `MedianClockTest.givesReferenceToRestartedPeerThatReachesNoThirdRegion`.
