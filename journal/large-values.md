# Large values

## Problem

A 4 MiB value was read, copied several times, encrypted and written in one step. The loop and the connection served nothing
else meanwhile. Reads of 4 MiB among overwrites had a p50 of 74 ms, against 17 for `02d99eb`.

Figures are single runs of three nodes and the generator on eight cores, in ms over the floor.

## Small requests beside large ones

`large-values.json`. The rows differ in load and in what else ran on the machine, so only adjacent rows compare.

| Cumulative | Small; large reads; large writes, per second | Small p99, read / write | Large p50, read / write |
|---|---|---|---|
| Before | 60,000; 30; 6 | 44 / 79 | 17 / 62 |
| Fragments of 256 KiB, which small frames of a client overtake | The same | 20 / 116 | 29 / 93 |
| No copy before fragmenting; turns that grow with the cycle; a scheduler each for clients and nodes | 40,000; 20; 4 | 7.3 / 29 | 11 / 41 |
| Large entries on the bulk connection | The same | 7.3 / 23 | 12 / 42 |
| The large requests from a second generator | 40,000; 30; 6 | 4.9 / 19 | 10 / 36 |
| The same at `7e1e5a88` | The same | 8.1 / 26 | 14 / 54 |

**Fragments alone made small writes slower.** Replication keeps its order, so every append waited for 16 turns.

## Only large values

| `large-values-only.json`, a closed loop of eight | Operations/s | Read p50 / p99 | Write p50 / p99 |
|---|---|---|---|
| `02d99eb` | 49 | 17 / 168 | 144 / 627 |
| One fragment per cycle | 68; 72 | 49 / 175; 46 / 141 | 152 / 371; 150 / 342 |
| The third row above, and without six idle nodes on the machine | 112 | 26 / 74 | 100 / 193 |
| The same in an open loop | 40 | 11 / 25 | 38 / 82 |

In a closed loop, faster writes keep the loops busier, so the read p50 is not comparable across different goodputs. One run of
`02d99eb` in the open loop collapsed, with a generator lag of 7 s. The cause is not known.

## What remains

- A read of 4 MiB holds the loop for about 1 ms, and a write for about 7 ms over its three replicas, in several steps.
- The log commits a large entry at once, and small writes wait for that commit. Staging the value in chunks before its entry
  would avoid it. It needs a new kind of log record, and was not built.
- A page of 10,000 small records is read in one step, because it must be consistent. It was not measured.
