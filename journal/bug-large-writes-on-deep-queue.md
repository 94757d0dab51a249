# Large writes behind a deep network queue cause elections (open)

**Found by** a model that tested the known limits.

**Symptom.** On links of 10 Mbit/s with a queue of 1,000 packets, 6 or 7 of 10 consecutive writes of 4 MiB failed. With
80 packets none did.

**Cause.** Nothing bounds a link's bytes in flight, so TCP fills the queue, and heartbeats wait longer than the 400 ms
of a leader's support.

**Fix.** Not fixed, and not attempted. A link needs a window in bytes that follows the delay of heartbeats, but its
acknowledgements count whole frames.

**Test.** `DeepQueueTest`, which is expected to fail.
