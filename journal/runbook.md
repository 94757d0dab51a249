# The runbook, carried out

**Problem.** Tests covered the mechanisms, but nobody had followed `docs/operations.md` as an operator would.

**Setup.** One 8-core virtual machine. The release archive was in `/opt/domicile`, and `init` made two jurisdictions
(`fra`, `ams`, `par`; `sao`, `rio`, `bsb`) with two shards per node. Each node had its own network namespace and a 1 GiB ext4
volume, and ran as an unprivileged user. Eight HTTP writers paid throughout with idempotency keys, about 300 payments/s in
all, and compared each returned balance with their own count: **245,931 acknowledged, none wrong**. All steps ran once, in
this order, on one cluster. Times include starting the JVMs. The first nine rows ran at e202e2c.

| Procedure | What was done | What happened |
|---|---|---|
| A node is down | SIGKILL `fra-0`; a move; `node add`, `node remove --dead`, `disk retire` | `status` named the node and the waiting move. Redundant 15 s after the removal; the move was `done` 2 s after the retirement. |
| A disk is lost | New file system for `ams-0`, and the files of `init` again | The start was refused without `--restored`. With it: `recovering`, then `up` within 6 s. The move named the replaced disk. |
| A region is down | Link of `par-0` down and up; then SIGKILL and `region replace` with two nodes | Reads continued. Redundant 18 s after the command; a customer's home became the new region. |
| Two regions are down | SIGKILL `fra-2` and `ams-0`; start one, then the other | `unavailable` in `eu`; `br` served. `eu` served again with the first node. |
| Two regions are lost | Empty disks in two regions; `region recover` | Refused without `--accept-data-loss`. With it, serving after 3 s. No payment was lost, which this procedure does not promise. |
| A move is stuck | Links of `br` down; move, abort, move again; links up | `waiting for br`, and writes continued. `aborted` 5 s after the links returned, and then the second move was `done`. |
| Grow, shrink | A drain without a target; add a node; drain and remove two | The drain said why it waited. A drained volume's image did not hold the test value. |
| A disk is full | One volume filled, then two; the filler deleted | With one, writes continued and an erasure waited. With two: `too few replicas have free disk space`, and reads continued. Redundant 4 s after space was freed. |
| A certificate expires | `cert renew` for 10 days, a garbage file, then 1,000 days | A warning; the garbage was rejected, with log line and metric; the new date was served without a restart. |
| Upgrade, restart | SIGTERM and start of one node at a time, with newer jars; again with `/readyz` | Redundant 5 to 8 s after each start. |
| A key has leaked | `cert revoke` of an operator, and of `admin-fra` | Refused on the client port and on all HTTP ports 2 s later. Replacing the directory's files restored access. |
| Snapshot | Image of a frozen volume; erase a customer; restore the image with `--restored` | The snapshot held the value and the live volume did not. After the restore the customer stayed erased, the image no longer held the value, and `audit` had no finding. |

**Not carried out.**

- Encryption: the kernel has no device mapper, so no LUKS volume was made. The conversion is the grow and shrink above.
- Swap: the machine had none (`swapon --show` was empty), so only the check ran. The nodes' core file limit was 0.
- Enlarging a mounted volume: the machine refused `resize2fs`. Deleting the filler freed the space instead.
- systemd was not the machine's init. `systemd-analyze verify` accepts the unit, but no node has run under it.

## What failed

| Finding | Change |
|---|---|
| A full node showed as `catching_up`, and logged nothing about its disk | `status` and the log name it. The step was repeated. |
| With a revoked certificate, `status` showed a healthy jurisdiction as down, without a reason | It prints the refusal. |
| Other users of a host could read the data directory | Node directories have mode 700. |
| The audit log named a retired disk's node by an id that no command prints | It has the name. |
| The audit lines of a lost disk are lost with it | Documented only: use another volume, and ship the files. |
| The guide used `/srv/domicile` and the unit `/var/lib/domicile`; no step installed the unit | One path and one procedure. |
| The guide described replacing an authority, but no command creates one | Documented as a limit. |
| The release archive had no client artifact | It has a Maven repository and Javadoc. |

## A second walk, for 0.3.0

A model that had not written the code turned the runbook's sentences into checks, and ran them at 7cce6f5a on real processes on
loopback. Most entries ran twice: on a new cluster, and after a node was added, drained and removed and a region was replaced.
It compared 15,952 increments with idempotency keys with their expected results, and none was wrong. Its five cores were saturated,
so it judged no statement about time.

| Entry | Result | Not checked |
|---|---|---|
| A node is down | Held | That a returning node gets new replicas |
| A disk is lost | Held | `recovering` in `node list` |
| A region is down | Held, except that `status` ignored the catalog's redundancy, and `region replace` called a full node down | |
| Two regions are down | Held | |
| Two regions have lost state | Two losses: [the last copy was erased](bugs/recovery-erases-last-copy.md), and [a cancelled erasure was executed](bugs/recovery-executes-cancelled-erasure.md). One false `done`: a removed node's second disk was forgotten. | Customers that were being moved or damaged; the limits of 1,000 and 50; `--endpoints` |
| A customer is damaged | Held | The alert, a pipe, an interrupted restore |
| A customer has a gap | Held, on a new cluster | The refusal to move, idempotency keys, `too_large` |
| A move is stuck | Held | `other moves`; all drain rows but the first |
| A disk is full | With two full regions, `node add` and `cert revoke` failed. A full node's drain did not end. | Replays; the reserve for erasures |
| A certificate expires | Held | The Java client's reload |
| Using your own authority | Held | Refusal of the old authority; use before the first start; Python's chain |
| A key has leaked | Held, except with full disks | Closing of open connections; the limits |
| Snapshot; unencrypted volume | Held | `lsblk` and `swapon` |

Several sentences were false or incomplete, and were corrected:

- `status` does not list the disk of a node that is merely down, and does not show an expired certificate.
- No entry covered a host that is lost for good while a second region has lost its disk.
- A recovery forgets a move that was `done` in the lost time, and waits for a jurisdiction that needs a recovery too.
- A copy has the id of its original disk, so no move waits for the original.
- The balancer does move replicas off a full node, though only for balance.
- Commands with `--dir` can be refused until a revoked certificate there is replaced.

Three leads from reading the code were not tried: the placeholder disk of a second recovery may start as retired; `SequenceOffsets`
can take a header from another group as one of its own term; and `cert renew` issues certificates that outlive their authority.

## Revocation

A certificate revocation list would need the offline authority for each change, and a copy on every node. The map already
spreads the removal of nodes, durably and without the authority, so it now also lists revoked users. They are named by
region and common name, not by serial number, because a renewed certificate has a new serial number and the same key. The
price is that a name cannot be reused, and that a misspelled one is accepted.

## Tests that changed

On two cores of the virtual machine, the 22 integration tests took 1,248 s. With one shared cluster and commands that run in
the test's process, 31 took 1,057 s, of which the new ones took 198 s (one run each; other work ran on the other cores). The
fault harness, the erasure tests and the audit test keep their own clusters, and take 570 s. CI also gained `demo`, 88 s.

- `AuditIT` relied on the checkpoint that an erasure used to force. It now writes until one happens.
- `MembershipIT` listed the disks before the removed node had learned of its removal, once commands no longer took a JVM's
  start. It now waits for the node to stop.
- `PhysicalErasureIT` once missed the value of the customer who stays, although it found the key of the same log entry. The
  likely cause is a sector header inside the marker, since that record no longer reaches the store; the files were not
  inspected. The scanner now removes those headers, which also makes the searches for leaks stricter.

## Other checks by hand

| Check | Result |
|---|---|
| `demo` and the README's payment from the archive: unprivileged, a path with a space, no `JAVA_HOME`, 6 cores | Passed in 59 s and 35 s |
| `demo` from a clone of a `file://` URL, at a428fde, 6 cores | Passed in 87 s, the build included |
| A separate Maven project on JDK 17.0.15, with an empty local repository and the archive's `maven/` | Built, and made the payment of `docs/java-client.md` |
| The transfer example in the fault harness, 7 minutes | 771 transfers and 35 moves; the balances added up, and no other check failed |
| Prometheus 2.42 with the documented configuration | Three targets up and 16 rules evaluated; `promtool check metrics` had no remark |
| The console in Chromium, under load, with a region paused | Showed the takeover, the waiting moves and receipts, and requested only its own origin. 403 without the token or with role `app`; no TLS handshake without a certificate. |
| `docs/openapi.yaml` in swagger-parser | Valid OpenAPI 3.1 |
| 45 resaved variants of an import file, 42 of a topology and 50 of a workload | None misread. Import refuses, by line number, what is not JSON Lines, such as an array or CR-only line ends. Workloads refused comments and trailing commas, and now accept them. |
