# Large writes behind a deep network queue caused elections

**Found by** a model that tested the known limits.

**Symptom.** On links of 10 Mbit/s with a queue of 1,000 packets, 6 or 7 of 10 consecutive writes of 4 MiB failed. With
80 packets none did.

**Cause.** Nothing bounded a link's bytes in flight, so TCP filled the queue, and heartbeats waited longer than the 400 ms
of a leader's support.

**Fix.** A link's receiver also acknowledges bytes. `SendWindow` holds back the TLS records of a peer connection beyond what the
measured rate delivers in 150 ms.

The streams' `CongestionWindow` was not reused: it grows while it is unused, and a new connection would take the others' queue for
the path's latency. A first version aimed at 150 ms while it grew too. Four connections that started together then lost the lease,
also after a late sample was made to shrink the window at once. Growth now aims at 100 ms.

**Test.** `DeepQueueTest` runs the production links and TLS in simulated time, with up to four busy connections. Without the window,
its three slow cases lose the lease. It replaces a test of the same name that ran nodes in real time.

**Cost.** The acknowledgement between nodes has a new field, and is sent after 16 KiB instead of 1 MiB. After 200 ms without load, a
window starts at 32 KiB again, so a large value takes a few more round trips. Above a round trip of 150 ms inside a jurisdiction,
throughput falls toward 32 KiB per round trip. The effect on peak throughput was not measured. Each busy connection keeps 32 KiB
in flight, so by calculation about twelve on one such link still reach 400 ms.
