# The console showed outdated or false state

**Found by** a model that tested the released version.

**Symptom.** A found move never refreshed or dimmed, and a slow earlier search replaced a later one. Results vanished
when another node was polled. An outage of a whole jurisdiction was not listed. With two regions down, the survivor
counted as not up.

**Cause.** A search was one request without an order. Results came from the polled node's memory alone, and events from
samples alone. A replica without a leader reports `catching_up`.

**Fix.** The page polls the latest search until its move has finished, keeps results across samples, and lists the start
and end of an outage. While the jurisdiction does not serve, a node that is catching up counts as up.

**Test.** `ConsolePageIT`.
