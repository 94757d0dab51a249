# The duration of the tests

## Problem

`bin/test` took 37 minutes on 32 cores, and used under five of them. `PlantedBugTest` alone took 670 s.

Each figure below is from one run, on a 32-core machine that other builds kept at a load average of 40 to 130.

## Planted bugs

Each bug searched from seed 1 on all cores, in a cold class loader. But 17 of 22 bugs needed at most nine seeds, so most
of those runs were needless.

| Change | Result |
|---|---|
| One round-robin search over all bugs, with C1 only | 151 s with the build, and 22 CPU minutes |
| Recorded seeds first | After 30 minutes of changes to the data path, 6 of 22 still revealed their bugs. After 92 s, 28 of 30 bugs were revealed. |

A bug that no seed reveals costs 3,000 seeds, so the search names it every 200.

## The cost of a seed

A seed has about 230,000 events. Its profile is flat: no method of the product or of a checker has more than 1.5%, and interface dispatch has about 5%.
One thread ran seeds 1 to 24 three times, once per option, on a busy machine. The table has the CPU time of the third pass.

| Option | Result |
|---|---|
| Before | 2.5 s per seed. The first pass took 5.8 s, so a campaign should stay in one JVM. |
| Transparent huge pages | 2.0 s, with the same event hashes. `bin/simulate` uses them. |
| Each log record parsed once for all checkers, instead of three times | Parsing had 5% of the profile. The gain was not measured. |

## Parallel forks

| Option | Result |
|---|---|
| Five forks per module | The unit tests took 295 s without the planted bugs. Maven runs a module's tests before it builds the dependent ones, so each module's slowest class adds up. |
| Linters in the same build | They took 140 s with their downloads, all on that critical path. They now run beside the tests, in another build directory. |
| Unit and integration tests concurrently, eight forks each | The integration tests took 356 s. In a second run under more load, four tests missed request or handshake timeouts. Removed. |
| Unit tests, then integration tests, with six forks, each in its own session | Chosen. The clean build and the unit tests took 322 s without the planted bugs, and the integration tests 349 s on 23 of the cores. |

With autogroup scheduling, Linux divides CPU time equally among sessions. Each of up to 72 nodes had its own, while Maven
and all test JVMs shared one. That explains why the storage tests took three times as long in the second run.

The first wrapper for the sessions ran `$JAVA_HOME/bin/java`. Surefire derives `JAVA_HOME` from the wrapper's path, so it
started itself until the machine had no process ids left.

## Ports

A cluster chose random ports that were free at that moment, which includes the ports of another cluster's stopped node.

| Option | Result |
|---|---|
| A range per fork number | Not built. It would not separate two builds, `demo` or the fault harness. |
| A network namespace per fork | Not built. It needs privileges, and some tests download dependencies. |
| A UDP socket locks each block of 64 TCP ports until the process exits | Chosen. |

The server's unit tests use ephemeral ports, which they now keep bound while the node listens.

## Result

At `079dffc`, in a new clone on an idle 32-core machine with downloaded dependencies and cached releases,
`bin/test -Pcomparison` took 9 min 15 s, and `.ci/run` 11 min 15 s (one run).

For two cores, the suite was divided among 18 machines at `2fb4b38`: 1,755 tests in 79 minutes of test time. Only
`FaultHarnessIT` failed, by liveness: nine nodes of two shards and the proxy left 0-4% of the CPU idle. With one shard below
18 cores, as at `02d99eb`, it passed 4 of 4. Small savings of CPU time in the product alone passed 1 of 4.

At `95e608b`, with the browser tests and recorded seeds for all planted bugs, `.ci/run` took 9 min 7 s (one run, built in memory).
