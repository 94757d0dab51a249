# Large values on slow links

## Problem

A link reset its connection when a frame was unacknowledged after 1.5 s, so a 4 MiB value never crossed a slow border. That
age limit also kept a promise: a holder waits 2.2 s before it signs, so no chunk could arrive after `aborted`. The core had
more timeouts that were shorter than one transfer: 400 ms for a chunk, 300 ms for an append, 1 s for a copy, 1.5 s for a
relay and 2 s for a commit.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Progress of a link | Fragments inside the link, which need reassembly and copy each large frame again. | The receiver repeats its frame count while bytes arrive. |
| Residency without an age limit | Cancelling a customer's frames. A frame mixes customers, and the kernel holds some. | A holder signs, or releases a partition, only when every earlier frame has arrived or was discarded. `SO_LINGER` 0 makes the kernel discard those of a dead process. |
| Timeouts in the core | Exponential backoff, which sends duplicates into the slow link first and slows every failover. | `ReplyTimer` follows the age of the oldest frame on a link that is slow but alive. Heartbeats carry that age for the other direction. |
| Joining a value | In the destination leader's memory, which a new leader lacks. | Fragments are staged as system records. The destination logs a large value about twice. |
| A writer that is faster than the link | Never finishing, or one freeze without a limit. | The freeze's limit doubles when a freeze gains nothing on the previous one. Without progress it ends after 2 s. |

## Measurements

One run each, on a shared machine: nine local processes in a network namespace, with `tc htb` on the border ports and the
emulated round trip of 150 ms. The customer had a 4 MiB value and a stored result of 8 MiB, and got another 4 MiB value 1 s
after the move began.

| Mbit/s | Seconds to `done` | Seconds for 16 MiB at that rate | Repeated chunks |
|---|---|---|---|
| 100 | 8 | 1.3 | 0 |
| 10 | 22 | 13 | 0 |
| 2 | 83 | 67 | 1, with one reset |

Inside a jurisdiction at 10 Mbit/s, a replica copied a 4 MiB value once, and was ready 19 s after its restart began.

## Limits and wrong guesses

- We assumed that their own connection protects heartbeats. Behind the default queue of `htb`, one 4 MiB write at 10 Mbit/s
  made every group lose its quorum once and ended as `outcome_unknown`. With a queue of 80 packets (about 100 ms) it
  succeeded in 4.0 s, with no loss of a quorum. A sender would have to limit its bytes in flight by the delay. The simulator
  shares bandwidth fairly between connections, so it does not show this.
- A slow link delays every erasure of its shard by as long as its queue takes to drain.
- The first run throttled the HTTP ports by mistake, and showed 12 MiB crossing 10 Mbit/s in 7 s.
- Exempting all relayed attempts from the client's attempt timeout left a lost probe in flight for ever (`OutcomeTest`).
