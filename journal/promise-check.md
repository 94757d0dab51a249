# The independent promise check

A model that wrote neither the product nor its first tests listed the promises ([docs/promises.md](../docs/promises.md)),
extended the fault harness, and ran it. The bugs are in [bugs.md](bugs.md). The final runs had 8 cores each of a shared
32-core virtual machine. The others ran on 8-core virtual machines with 32 GiB.

## The final check

Commit `e181db5`, two runs of `bin/fault-test --duration 1800 --membership`. **Both passed with no violation.**

| | `--seed 201 --nodes-per-region 2` | `--seed 202`, full JIT |
|---|---|---|
| Calls, failed ones included | 557,360 | 343,618 |
| Faults | 371 | 275 |
| Membership changes; region losses during them | 115; 62 | 75; 32 |
| Moves done; aborted | 6,592; 2,010 | 5,266; 1,483 |
| Erasures done | 819 | 716 |
| Data directories audited, with no finding | 57 | 31 |
| Longest wait for a recovery | 31 s | 46 s |

The load is light (200 to 300 calls/s), so the runs say nothing about faults at peak load. The harness does not run
`region replace` or `region recover`.

## Earlier fault harness runs

| Commit | Options | Result |
|---|---|---|
| 8aa9ce3 | `--duration 1800 --seed 101` | Stopped after 300 s with three false `file_residency` reports; see bugs.md. |
| 5d86d22 or a close ancestor, with the harness of a3b483a | `--duration 1800 --seed 101 --nodes-per-region 2 --membership` | Passed: 826,135 calls, 424 faults, 117 membership changes, 6,572 moves done, 55 directories audited. |
| d8a8176 | `--duration 780 --seed 102 --membership`, full JIT | Passed: 213,626 calls, 126 faults, 41 membership changes, 2,386 moves done, 26 directories audited. |

## Two regions down

`bench/workloads/two-regions-down.json` is `bank` with `eu-1` paused and `eu-2` killed from 60 s to 120 s of 180 s. Moves to
and from `eu` are requested throughout. No request enters abroad, since one that enters in `eu` must fail.

Four runs had no violation, and no miss in `us` or `br`. Every blocked move finished after the outage. **None kept the
latency limits (p99 of 5 ms for reads and 10 ms for writes), and on this machine most windows before the fault missed them
too.** The table gives the range of the read p99 over the floor, in ms, over the 10 s windows of `us` and `br`.

| Run | Set-up | Before | During | First 10 s after | What it showed |
|---|---|---|---|---|---|
| 1 | 12,000 ops/s, nothing pinned | 4-105 | 5-118 | 1,294-2,425 | The restart of `eu` starved the others of CPU. Jurisdictions must not share cores. |
| 2 | 6,000 ops/s, two cores per jurisdiction and for the generator | 3-9 | 5-991 | 281-426 | The stall probes of the blocked moves grew to 7,000 payments/s, twelve times the writes of `us` and `br`. They now send one per second. |
| 3 | The same with that fix; twice the moves | 4-21 | 5-117 | 96-155 | The latency equals the generator's own lag: its one thread also retries 2,500 failing `eu` requests. |
| 4 | 2,000 ops/s, measured by a second generator with 2,000 ops/s in `us` and `br` only | 5-61 | 4-19 | 20-29 | No difference beyond the noise. Writes: 10-92 before, 11-59 during. |

In run 4 the heap after a collection was 29-41 MB on the sampled `us` and `br` nodes before the fault, and 30-43 MB during
it. Their resident memory rose by at most 5 MB, and their file descriptors by about ten. A customer who moves into `eu`
just before or after the outage is refused as retryable for longer than `move_stall_millis`, so that limit can fail too.
Runs 1 and 2 used ZGC, and runs 3 and 4 generational Shenandoah; the product now uses G1. Runs 1 to 3 also counted 6 or 7 elections outside the fault; in run 2 `us` had stalled for a second. Whether the limits
hold on a machine that keeps them without a fault is not measured.

## Review of changes to tests

| Commit | Change | Verdict |
|---|---|---|
| e351cc2 | Check digits in the benchmark's markers | As strict: the length is the same, and every whole marker is still found. A cut marker passes as another customer's one time in 1,024 of those in which it did before. The run id shrank to 4 characters, which can only add false reports. The cause that its author inferred was later observed in the harness. |
| ea33924 | Sequence gaps are checked per replica; the lasting fault goes to the corrupted node | Stricter for changes that keep records. A change that replaces all records may now skip, which the design allows. Two replicas out is outside the promise. |
| 077da00 | Receipts may omit a released disk, and one that a restore gave an old replica | As strict for a fixed membership. A release is itself checked by a byte search, and a restored disk by the final one. |
| 0c55ccc | Maps spread between any two nodes; the operator adds a node for a stuck move | The first matches the server. The second concedes a real limit, which the runbook states. |
| 2292fc3 | A node has at most 8 peers, with a mean up to 2.5, instead of exactly 2 | **Looser.** The balancer moves replicas during the run, so 2 is no longer exact. The bound on messages is unchanged. No promise depends on it. |
| 3c01793 | A removed node's process stops instead of losing power | **Milder.** It matches what the server does, but a client can still wait 400 ms for a removed machine that is switched off within 4 s. |
| 3e9ad0f | The heap test no longer requires the resident customer's markers after the move | As strict on the erased customer. The same search must still find markers before the move. |
| 26faa80 | `bin/test` runs 14 of the 23 planted bugs | Less coverage by default; a property runs the rest. |
| 074d121 | Restores overlap other faults, with 400 ms instead of 1 s to detect them; `ONE_LEADER` | Stricter. |
| e181db5 | The simulator skips an unflagged restore if no peer has received a later durable position | **Milder**, and within the design: no peer can see that rollback, so it needs `--restored`. The promises page states the assumption. |
| c9980a1 | The harness kills a node before it restarts it | The same fault as before, now that `local restart` is graceful. |
| e211c57 | A corrupted node's exit is excused only if it reports corruption | Stricter. |
| 7775fbe | The proxy verifies no certificates, and refuses early for a node that is down | No check changed. |

The other commits under `testing/` up to e181db5 add checks or only restructure code.

The check's own changes to tests: the marker suffix, the exemption of HTTP ports and of a paused gateway from
`traffic_residency`, a shorter dead node delay, C1-only node JVMs, the slower stall probes, and `exempt_regions`.
A second reader checked the suffix, the exemptions, the probes and `exempt_regions`. The suffix finds every whole marker.
The exemptions cover clients only, and a test shows that a paused node's own frames are still reported. The probes are
slower only while a destination has no quorum, which makes that load lighter. Only `two-regions-down.json` exempts regions,
and only from limits, not from violations. `RecordedWorkload`'s parity bit keeps one flipped bit from spelling another
marker, and is as strict.
