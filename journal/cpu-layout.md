# Which threads run on which CPUs

## Problem

No full run of `bank` passed on 0.4.0. At 450,000 operations/s on twelve nodes, `eu` missed the write limit with only 30,000 operations/s per shard, so
the load of a loop was not the cause. The loops waited for a CPU 3% of the time, and 2.4% of the writes were slow. At the device a commit's write had a p99 of
0.8 ms and its flush 0.6 ms, yet the node measured 3 ms for the sync. A scheduler trace showed loops and commit threads behind stores, compilers and each other.

All figures are from 32-core AMD EPYC virtual machines, with the nodes on 20 cores as `eu=2,us=1,br=1`. Latencies are ms over the floor. A request is **slow** if it exceeds its p99 limit.

## Placement of threads

A script changed the threads' affinities every second, in random order, at 400,000/s without faults. Each figure is the median of 10 or 12 windows.
Both runs had 1.3 to 2.2 cores of steal, so only the rows of one run compare. **The chosen row's windows also had the least steal,** which may be a cause or an effect.

| First run | Read p99; slow | Write p99; slow | Loops wait, cores | Steal |
|---|---|---|---|---|
| No restriction | 6.9; 2.1% | 20; 10.1% | 0.58 | 1.7 |
| A CPU per loop, and all other threads on the other eight | 3.8; 0.8% | 14.5; 4.6% | 0.02 | 1.5 |
| The same, with background threads at `SCHED_IDLE` | 4.7; 0.9% | 15.4; 3.9% | 0.00 | 1.4 |
| **A CPU per loop, three for the commit threads, five for the rest** | 2.7; 0.5% | 11.0; 1.5% | 0.02 | 0.8 |

| Second run, with all nodes in one scheduler autogroup | Read p99; slow | Write p99; slow | Loops wait, cores | Steal |
|---|---|---|---|---|
| No restriction | 11.7; 4.3% | 29; 36% | 0.87 | 2.5 |
| Background threads at `SCHED_IDLE` | 4.4; 0.8% | 16.3; 8.0% | 0.13 | 2.0 |
| A CPU per loop | 4.4; 0.8% | 16.7; 14.5% | 0.02 | 2.3 |
| Both | 3.9; 0.7% | 14.8; 6.0% | 0.01 | 2.2 |

`SCHED_IDLE` needs no knowledge of the machine, and could have been the default. It lost in runs with the fault: after the restart the background threads starved,
with 7 elections at 350,000/s and 97 at 500,000/s, and `done` took 9 and 12 s. Probably the loops waited for safepoints or locks of those threads.
The script is not in the product; it only set affinities and policies from outside.

The chosen layout is `cpus` in `node.json` and `local start --pin-cpus` (`1cc975c1`). It is an option, because two clusters on one machine would choose the same CPUs.
A new thread inherits its creator's CPUs, and libraries create threads from the loops, so a scan resets new threads every 100 ms.

**Its costs.** Twelve nodes leave five CPUs for all compilers and stores, and after a start or restart those threads wait for 1.5 to 6 cores' worth.
Loading 500,000 customers took 60 s instead of about 40. In one short run, `br` had a read p99 of 219 ms in the first minute, for an unknown reason. Fifteen nodes do not fit on 20 CPUs.

**Wrong guess:** two earlier rounds found that [pinning gains nothing](loop-and-jvm.md#spinning-measured-again). That holds for nine loops on 20 cores, which wait for 0.01 cores.

## Cycles and commits

One run at 450,000/s without pinning, with 0.2 cores of steal. All nodes switched a setting every 2 s. Percentiles are medians of six windows, so differences of 1 ms at p99 are noise.

| Setting | Read p50 / p99 | Write p50 / p99; slow | Device writes/s |
|---|---|---|---|
| Spinning cycles of 250 µs, commits every 1 ms | 1.1 / 5.2 | 3.6 / 12.3; 3.0% | 25,000 |
| **Cycles of 125 µs** | 0.84 / 3.9 | 3.2 / 10.4; 1.1% | 26,000 |
| Cycles of 450 µs | 1.3 / 5.0 | 4.2 / 11.7; 3.4% | 26,000 |
| No spinning | 1.3 / 4.4 | 5.1 / 11.3; 3.7% | 24,000 |
| Spinning even while the loop waits for a CPU | 1.1 / 4.8 | 3.6 / 11.7; 3.6% | 25,000 |
| Commits every 0.4 ms | 1.1 / 5.3 | 3.5 / 12.2; 2.4% | 29,000 |
| Commits every 1.5 ms | 1.1 / 4.4 | 3.9 / 10.9; 1.9% | 21,000 |
| No delayed syncs | 0.90 / 4.2 | 3.6 / 10.3; 1.9% | 31,000 |

In the first run above, cycles of 250, 125 and 40 µs gave a read p50 of 0.81, 0.54 and 0.46 ms. The tails of the last two did not differ beyond the noise.

## What remains

With reserved CPUs at 240,000/s, 0.1% of the writes or fewer are slow until the fault, and 0.4% of `eu`'s in the outage. The rest of the budget goes to three windows
in which commits are slow in all jurisdictions; see [the write tail](write-tail.md#third-round).
