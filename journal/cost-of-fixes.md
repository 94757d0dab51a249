# What the fixes of 0.3.0 cost the main job

`bank` ran with 200,000 customers at 300,000 operations/s for 120 s, with its region loss. The nodes had 20 cores of an otherwise idle
32-core virtual machine, and the generator 11. The runs alternated with 0.2.0 (`e249f43`), in the order of the tables. No run had a violation.
Latencies are over the floor, for all requests; a run passes only if every region and stream does.

| Commit | Result | Server µs per operation | Write p99, ms | Read p99, ms | Longest write outage, s | `done` p99, s |
|---|---|---|---|---|---|---|
| `e249f43` | Passed | 41.6 | 6.0 | 2.2 | 0.74 | 3.3 |
| `a8fdb8c` | Passed | 41.0 | 6.8 | 2.3 | 0.79 | 3.2 |
| `e249f43` | Passed | 40.8 | 5.7 | 2.1 | 0.66 | 3.2 |
| `a8fdb8c` | Passed | 40.5 | 6.4 | 2.1 | 0.87 | 3.2 |
| `e249f43` | Passed | 40.4 | 5.8 | 2.1 | 0.76 | 3.3 |
| `a8fdb8c` | Failed the write p99 | 40.6 | 7.0 | 2.2 | 0.73 | 3.2 |

CPU time is unchanged. The median write p99 rose by 1.1 ms. Which fix causes that was not measured; the send window between peers is a guess.

A later comparison, on a host where both versions were slower, had no violation and no miss either:

| Commit | Result | Server µs per operation | Write p99, ms | Read p99, ms | Read p99.9, ms | Longest write outage, s | `done` p99, s |
|---|---|---|---|---|---|---|---|
| `e249f43` | Failed the write p99 | 42.3 | 8.6 | 2.7 | 7.7 | 0.78 | 3.2 |
| `6c48ac0` | Failed the write p99 | 41.7 | 9.2 | 2.8 | 9.8 | 0.76 | 3.2 |
| `e249f43` | Failed the write p99 | 40.8 | 9.2 | 2.4 | 5.3 | 0.88 | 3.2 |
| `6c48ac0` | Failed the write p99 and p99.9 | 41.4 | 9.2 | 2.4 | 8.5 | 0.87 | 3.3 |
| `e249f43` | Passed | 40.6 | 7.0 | 2.0 | 5.0 | 0.76 | 3.3 |
| `6c48ac0` | Failed the write p99 | 41.3 | 9.1 | 2.4 | 8.4 | 0.74 | 3.2 |

The medians rose by 1% for CPU time, 0.6 ms for the write p99 and 3.2 ms for the read p99.9. The worst region's write p99 was 10.9 to 11.1 ms, against a limit of 10.

An earlier comparison ran while the host withheld several cores, so no run passed, and it shows no difference. The outage of 7.7 s was not explained.

| Commit | Steal, cores | Server µs per operation | Write p99, ms | Longest write outage, s | Misses |
|---|---|---|---|---|---|
| `e249f43` | 9.4 | 32.5 | 807 | 3.2 | 9,847 |
| `359b49a` | 5.9 | 37.5 | 159 | 0.89 | 0 |
| `e249f43` | 6.3 | 36.7 | 94 | 0.93 | 0 |
| `359b49a` | 7.6 | 34.9 | 279 | 7.7 | 31,444 |
| `e249f43` | 4.9 | 38.5 | 54 | 0.92 | 0 |
| `359b49a` | 3.2 | 40.3 | 24 | 0.89 | 0 |
