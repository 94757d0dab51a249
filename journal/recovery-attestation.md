# A recovery refuses to guess the lost history

**Problem.** After a restore of all jurisdictions, nothing that survives knows the later recoveries or erasures. `region recover` assumed
that there were none. A repeated number let [a discarded disk stop healthy nodes](bugs/repeated-incarnation-admits-old-disk.md) or
[replace their map](bugs/discarded-map-removes-healthy-nodes.md), and an erased customer reappeared unless the operator gave optional files.
Three earlier fixes had each added a hint: the map in `cluster.json`, offsets from the wall clock, and recovery ids. None is a proof.

**Decision.** `AttestationCheck` requires a proof or the operator's statement for each of the two facts, before the first order that changes anything.

| Fact | Proof | Otherwise |
|---|---|---|
| The highest number | Any other jurisdiction serves, since a recovery needs an answer from each. With one jurisdiction: an intact replica of each partition. | `--highest-recovery N` |
| The finished erasures | An intact replica of each partition, since `done` needs every disk. Or all other jurisdictions serve. | The files, or `--accept-lost-erasures` |

## Options

| Option | Result |
|---|---|
| A trusted foreign replica counts as proof | Rejected by reasoning. A restored replica is trusted again as soon as its own recovery has started, and a lone trusted replica can lag by weeks. A group that serves has a trusted quorum, and its reconciliation cannot have ended before ours began. |
| One intact jurisdiction proves the erasures too | Wrong: an erasure is `done` once any one jurisdiction has its notice, and that one can be the restored one (`RecoveryAttestationTest.needsErasureFilesIfOnlyWitnessIsRestoredToo`). |
| Decide at the first answer | A node answers before its jurisdiction has leaders, which would cause needless refusals. A run surveys up to 20 times, about 10 s. It ignores the answers to earlier runs. |
| Jump to N + 1 in one order | The nodes refuse to skip a number, so that one order cannot use up all 900. The run stores an empty order for each skipped number instead, at one poll each, and at most 50. |
| A random history id with its ancestors in each handshake | It would also cover a false N. Not built; estimated at 400 lines. It cannot replace the number, which orders versions, epochs and maps. |

## Limits

- A false N, or two histories that 0.3.0 has already given one number, still causes both faults.
- The survey reaches the replicas of one partition per shard. With several nodes per region, a jurisdiction can count as serving while another
  of its partitions is restored. An erasure is then lost only if no third jurisdiction has its notice.
- The command cannot tell whether the given files are complete.
