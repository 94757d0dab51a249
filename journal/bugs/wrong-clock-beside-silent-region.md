# With one region down, one wrong clock moved deadlines

**Found by** a model that tested retention, on real processes.

**Symptom.** A record was deleted early, served 18 s after its deadline, or given a day instead of 2 s.

**Cause.** A silent region counted with the previous median. After a start that selected the slower clock for reads and the faster for a
time to live. After a pause, one delayed heartbeat lowered it until the third region returned.

**Fix.** `MedianClock` keeps a reference: the last median that was stable for 1 s. It selects the clock that it is within 1 s of. While a
region is silent, heartbeats carry it in an optional field, for a peer that has restarted. Without a fitting reference, two clocks that
differ by more than 1 s give only bounds: records are deleted by the lower one, and a request that depends on the difference is refused.

**Cost.** In that case, puts with a time to live and reads of the affected records are `unavailable`. A node of 0.4.0 sends no reference.

**Limit.** Two clocks within 1 s confirm each other, so a deadline can be wrong by that much while a region is down.

**Tests.** `TwoClocksTest`. The planted bug `LOCAL_CLOCK` of `ExpiryTest` names the new expression, and has the same effect.
