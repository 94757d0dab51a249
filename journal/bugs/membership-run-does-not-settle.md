# The long fault test with changes of nodes does not pass (open)

**Found by** `bin/fault-test --duration 1800 --seed 1051766554 --customers 48 --nodes-per-region 2 --membership` at `3e0bc2e2`, on ten cores
of a busy machine. [The two earlier runs](harness-omits-retirement-after-recovery.md) failed for other reasons.

**Symptom.** From 1,124 s on, each jurisdiction missed the limit of 120 s to become healthy, mostly with nodes that were `catching_up`. A drain timed out.
The jurisdictions went on serving.

**Cause.** Unknown. Handshakes and acknowledgements timed out, as they did in an earlier run whose proxy thread lacked CPU time. We did not
measure that here. The run at `920140b8`, whose proxy thread had a core of its own, had no liveness violation. A regression since then is not ruled out.

**Not fixed, and no fix was attempted,** for lack of time. There is no test besides the command.
