# Bugs, and what found them

Seeds are those of the commit before each fix. Any later change of the product or the simulator gives a seed another run.

| Bug | Consequence | Found by | Fix |
|---|---|---|---|
| A restarted leader did not know that a holder entry was committed, since holder sets change only on apply. With both followers on replacement disks it could send to neither, so it could never commit and find out. | The partition stayed unavailable for good. | Simulator, liveness: 13 of the first 2,000 seeds (412) | A follower whose log is not empty says so in its claim reply. Only a committed holder ever gets an entry. |
| After a crash between a store checkpoint and the log's truncation, replay loaded entries whose tombstone the store already had. Applying the tombstone again scrubs nothing, and the next checkpoint copied the entries into the new log segment. | **Contents stayed on disk after `done` and `aborted`**, under a signed statement. | Simulator, byte search at the end of a move: 2 of 12,000 seeds (5189, 11535) | Replayed entries are checked against the tombstones at start. |
| The watermark advanced to the lower of the leader's and the client's clock. When both were minutes ahead it never came back. The HTTP gateway shares the leader's clock, so one wrong machine was enough. | The customer refused every write until real time caught up. | Simulator, liveness: 2 of 12,000 seeds (3889, 11433) | The reachable followers' clocks bound it too. |
| One lost frame restarted the copy of a customer from its first chunk. | A customer of 200 chunks never finished a merge on a link that lost 2% of its frames. | Simulator, liveness: 3 of 12,000 seeds (2016, 8349, 9025) | The receiver repeats a continuation, and the sender repeats its last reply. |
| A merge waited in the queue while its peer's disk was replaced. It then started in the new session, with a reachable peer that never answers, and blocked all later merges of the shard. | The only other trusted replica never caught up, so the partition stayed unavailable for good. | Simulator, liveness, once a restore also cut a peer off: 3 of 5,000 seeds (2157, 2922, 4745) | A merge is abandoned after 6 unanswered list requests. |
| A replica that skipped from one tombstone to a later one requested no purge, since the customer had been absent. Its log still held the stay in between. | Contents that a restore had brought back stayed until the log next grew large. | Simulator, final byte search: 1 of 5,000 seeds (417) | Skipping sequence numbers to a new generation purges too. |
| The health summary counted the catalog's three groups as serving, but not in the total. | `local start` never returned, and `status` reported "-3 of 24 groups without a leader". | Fault harness, waiting for its cluster to start (seed 3, before any fault) | The count leaves the catalog out. |

## The benchmark's marker search named the wrong customer

One `bank-steady` run reported a `foreign_copy` in a write-ahead log segment. The directory was already deleted, so the
cause is inferred: a sector header can cut a marker after 11 of its 12 bytes, and the header's first byte is a valid digit
one time in eight, which yields the marker of a neighbouring customer. Markers now end in two check digits. A whole marker
is found exactly as before.

## Changes of membership

None of these lost data or gave a wrong answer. All were found by the simulator.

| Bug | Consequence | Found by | Fix |
|---|---|---|---|
| A learner waited for the terms of both other regions. | With a region destroyed, a replica move in another region never ended, and it blocked the repair of that partition. | Liveness: with the next bug, 46 of the first 185 seeds (5, 28) | A learner needs a quorum of the voters. |
| A leader kept only its group's share of the log for a follower that was merging. | Under steady writes a merge outlasted the retained entries and was repeated for ever. Earlier runs stopped all writes before they demanded progress; the catalog agents never stop. | Liveness (17, 131, 65) | The follower reports its merge, and the leader retains up to the shard's whole allowance for it. Any follower that makes progress gets 1 MiB. |
| A merge was abandoned only when its source's node restarted or fell silent. | A merge from a replica that had left its still running node never ended, and the voter never caught up. | Liveness: 1 of 8,000 seeds (6332) | A merge ends when the map drops its source. |
| A learner that had missed a disk replacement took the new, recovered disk for an old one. | A healthy voter stopped voting. With another region destroyed, the partition was unavailable for good. | Liveness: 1 of 8,000 seeds (3634) | Another disk is old only if the holder sets list it first. |
| An idle client refreshed its map once a minute. | If all nodes in its map were removed in between, it never found the cluster again. | Liveness: 2 of 8,000 seeds (2135, 8412) | It asks every 4 s, and gets the map only if it has changed. |
| A replaced replica loses its leader before its map tells it to leave, and held requests for the election that it expected. | Requests stalled for 300 ms during a planned move. | `PlannedChangeTest`: 9 of 80 runs | A replica that is no voter redirects at once. |

## A malformed move chunk stopped the destination

Found by `ShardFuzzTest` on its first run. A chunk with a 70,000-byte key was committed, and the store then refused it on
every replica, so one faulty foreign node could have stopped a whole jurisdiction at every restart. A chunk with stream 0
matched the value for "nothing staged" and stopped the leader. Border frames are now checked against the limits before
anything is proposed.

## An old disk went unnoticed after its witness had left the partition

Simulator seed 209563, one of the first 32,000 with membership: a committed entry was replaced. A node was rolled back below
the file system, with no flag. The only reachable node that remembered its newer state had just handed its replicas on, and
a shard forgot the disks of peers with which it shared nothing. Another shard of the same node did recognize the old disk,
but each shard decided alone. Shards now keep what they know of a former peer, and one verdict applies to the whole node.

## A second rollback hid behind the first

Simulator seeds 202834 and 212798: two leaders in one term. A node started untrusted, which made its peers forget its
higher position. It was then rolled back, with no flag, to a trusted state whose position was above the new one. Positions
of different branches of a disk's history cannot be compared, so every untrusted start now begins a lineage with a random
id, and peers treat a return to another lineage as an old disk.

## The fault harness's markers had the same flaw

The first long run (8aa9ce3, seed 101) reported three markers in write-ahead log segments within 300 s, each a single marker
that vanished with its segment. A probe that listed all markers across sector boundaries showed the cause: at offset 503 of
a sector, `qzmk00006` was followed by a checksum that starts with `01` and then by the marker's real end, `33`. So customer
63 was read as customer 60. Markers now end in a fixed suffix. A fourth report, from a short run with the old markers,
fits the same pattern, but named a customer who had been erased 1.5 s earlier; its bytes were gone before we could look.

## Found by the independent promise check

| Bug | Consequence | Found by | Fix |
|---|---|---|---|
| A move kept every key that its customer changed while the destination was silent. | The source's memory grew for as long as another jurisdiction was down. | Reading the code after the two-regions-down run | After 10 s of silence and 16 chunks of new delta, the stream is dropped and starts again (`BlockedMoveTest`). |
| The stored `topology.json` had no checksum. | One flipped bit in a digit gave a valid but wrong map, which the node would follow and, with a higher version, pass on. | The harness flipped a bit in a field name of that file, which was refused; a digit was not checked | A checksum (`TopologyHolderTest.refusesEveryFlippedBit`). |
| `node.json` was written in place. | `local status` could read half of a new node's file. | Reading the code | Written by a rename. |
| No test kept contents out of the border schema, or takeover independent of the number of homes. | | Listing the promises | `BorderRulesTest`, `TakeoverCostTest`. |

## Four stalls in 56,000 seeds

- Seed 242909: a learner had the newest log, so it refused the only voter with a joint membership, and it did not campaign
  itself. With the third voter recovering, nobody could win. Any replica with a log now campaigns, a non-voter after 500 ms.
- Seed 214428: a drained node got a new disk just before it was removed. The disk became a holder of a replica that had
  already been replaced, and the removed node could not release it. A replaced replica's disk is no longer added.
- Seed 200121: a voter that had never received an entry restarted after the other initial replicas had moved. It could not
  derive the initial membership again and declared itself empty, so the next region loss stopped the jurisdiction. It now
  keeps the membership that it already has.
- Seed 226049: `node remove` accepted a node that one partition had not released. The first guess, that the nodes which
  listed its disk were not known to be live, did not fix the seed. A restarted replica without a leader reports the holder
  set of its last checkpoint. A removal now needs a caught-up report of every partition.
- Found by a benchmark run with 7 million customers: two of nine nodes stopped with a `FillerElement` in place of a live
  object, which is heap corruption by generational Shenandoah (Temurin 25, 4 GiB heaps). We had chosen that collector for its
  short pauses. The nodes stopped before they gave a wrong answer, but nothing guarantees that. They use G1 now.
- Found by `bench` under overload: a delayed repeat of a move request moved a customer who had since returned
  (`erasure.md`). The simulator accepts any move that commits, so it could not find this.

## Moves, forced rebuilds and background loads

| Bug | Consequence | Found by | Fix |
|---|---|---|---|
| A move had one chunk in flight, and a new leader started the copy again. | A move of 300 chunks took 64 s. | Simulator, liveness: 1 of 100,000 seeds (42161) | A window of chunks (`move-flow-control.md`). |
| A sole survivor had a write in the log of a customer's new home, but not the release in the old one. | After `region recover` it held the write for ever, and never served the customer. | Reasoning; reproduced by `SurvivorRebuildTest` | With the order, it appends one release that stands for the lost changes. A repair after the rebuild was rejected: the old home could serve first, and reuse the sequence numbers. |
| A destination that was rebuilt from one survivor lacked chunks that it had acknowledged. | It ignored the next chunk, and the move never finished. | Reading the code; reproduced by `SurvivorRebuildTest` | The copy restarts after 60 s without an acknowledgement. |
| The fence for late move requests compared two clocks, and ignored aborts and re-homes. | An abandoned attempt could restart an aborted move or undo a later re-home. | Review | Requests name the placement version. |
| Moves had no admission control. | At 550 moves/s on six cores, almost no other request was served. | `bench` | A queue, and a limit that follows the shard's delay. |
| A read waited for up to 32 rounds of background loads, whatever they took. | On a slow disk its request or copy timed out first and began again. A scan was never answered, and a rebuild never ended. | Simulator, liveness: seeds 2209 and 38117 at 7f2e741 with a later tick threshold, and three more scans in about 15,000 seeds | After 250 ms and four rounds it reads on the shard's thread. Both seeds pass when the fix is enabled only after their faults. |
| A replica that had joined later restarted before its first checkpoint, so it knew no committed holder. Its one live follower had been down since the cluster's start, and only a replica with entries confirmed that it was a holder. | With the third region destroyed, the leader sent nothing and never committed. | Simulator, liveness: seed 92728 just before 742976a, the only failure in about 80,000 seeds | An initial replica confirms it too. The seed passes when the fix is enabled only after its faults. |
| `node.json` was renamed into place without a sync. | After a power cut two minutes after a cluster's creation, the files were empty and no node could start. No record was affected. | The independent promise check, on a real machine | The file and its directory are synced. |

## Slow links and jurisdictions that are down

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A move with a 4 MiB value never left `copying` on a slow border. | A frame that was unacknowledged after 1.5 s reset its connection, and a chunk was repeated after 400 ms. | Links time out on lack of progress, values cross in fragments, and cutovers have their own connection (`slow-links.md`). | `SlowNetworkTest.movesLargeValueAcrossSlowBorder`, `SlowLinkTest` |
| On a slow link inside a jurisdiction, a large value was sent again and again, a rebuild never ended, and a relayed read failed. | Fixed timeouts, shorter than one transfer. | `ReplyTimer` does not run while a slow link carries the message or its reply. | `SlowLinkTest`, which needs the new simulator and fails with fixed timeouts |
| A client on a link of 10 Mbit/s could not write 4 MiB, whatever its timeout. | Its ping waited behind the request, and attempts ended after 2.5 s. | The node answers during an upload, and such attempts are not repeated. | `SlowNetworkTest.clientWritesAndReadsLargeValueOverSlowLink` |
| A customer moved from `eu` over `br` to `us` could not be located from `eu` while `br` was down. | The search followed the tombstones. | It asks all jurisdictions at once. | `LocateTest`, `OutageIT.reachesCustomerWhoPassedThroughAJurisdictionThatIsDown` |
| A jurisdiction without a quorum gave no hint for customers abroad. | Only a leader read the tombstone. | Any replica adds its hint to `unavailable`. It may have missed an arrival, so it never answers `wrong_jurisdiction`. | The same |

## The benchmark passed runs that broke its rules

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `bench` passed a run without answers, with read outages, or with misses in an exempt region. Late answers were goodput, and redirects were floor. | It judged only latency percentiles and write waits, per region. | It applies every rule; see `pass-rules.md`. | `PassRulesTest`, `BenchIT` |

## Lost state, receipts, retries, input and access

Most were reported against `e201a4f`; the others are gaps in the first fixes. The tests use new helpers and messages, so most do not compile there.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Three restored directories served with a green status. A moved balance was spent twice, and an erased customer was readable. | Untrusted replicas could elect a leader unanimously. | That needs an order, and the leader reconciles first (`region-recovery.md`). Witnesses abroad reveal block-level rollbacks. | `RepairIT.reconcilesThreeRestoredRegionsBeforeTheyServe`, `RegionRecoveryTest`, `ForeignWitnessTest` |
| The first `local start` of a new cluster once failed with "two regions may have lost state". | Inferred from the source and the logs: two shards answered before their bootstrap, and the third after the first election. | A second survey must confirm the loss. | `ShardReportsTest.reportsLostStateOnlyIfASecondSurveyConfirmsIt` |
| One flipped footer bit on two nodes lost an acknowledged write. | Any store damage discarded the intact log, and the stale third replica won. | A parity restores up to 4 KiB of a footer. Other damage costs one customer, or keeps the log (`damage.md`). | `DamageRepairTest`, `SurvivorRebuildTest.keepsLogsOfTwoReplicasWhoseStoresAreLost` |
| `region recover` on a survivor without a cutover left two homes and a stuck move. | It never asked the destination. | The reconciliation. | `SurvivorRebuildTest.finishesMoveWhoseCutoverSurvivorLacks` |
| On btrfs, erased values stayed under a valid receipt. | Nothing looked at the file system. | `server` refuses to format it, and statements name it. | `VolumeIT`, `ReceiptCommandTest.saysThatTheBytesWereNotOverwritten` |
| A node on a retired disk stayed `catching_up` and kept erased customers. | Its peers ignored it silently. | They tell it, and it stops with the reason. | `DiskIdentityTest`, `RetiredDiskTest` |
| `--bootstrap` on a replacement disk signed as the lost disk. | Every disk of a new cluster had id 1. | Ids are random, and the first holder set is agreed (`disk-identity.md`). | `BootstrapTest` |
| A node with an expired certificate signed statements that never verified. Edited outer fields of a move file passed. The Java client's receipt could not be verified. | No check at signing; the verifier read only the inner JSON. | Such a node signs nothing. Every field is signed and compared, and the binary form is read. | `ReceiptSigningTest`, `AccessTest`, `ReceiptCommandTest` |
| A repeated or delayed move moved a customer again after an abort or a return. | Keys were ignored, and the gateway fetched the current placement version itself. | Keys and expected epochs are honored, a pin and an abort raise the epoch, and a command states its age. | `RetryTest`, `OutageIT.rehomeThatWaitedInPausedNodeDoesNotUndoLaterOne` |
| A declined debit was approved on its retry. | A failed condition did not use its key. | It is stored and replayed. | `RetryTest.declinedDebitStaysDeclinedAfterADepositAndAMove` |
| `pay-1` and `"pay-1"` applied a payment twice. | The header was taken as bytes. | A lookup tries both spellings, so stored keys keep matching. | `HttpInputTest.treatsBothSpellingsOfAnIdempotencyKeyAsOneKey`, `UpgradeIT` |
| `"pay-1";x=1` and `"pay-1` applied that payment again. | A malformed string counted as a bare key. | It is refused. Its escaped spelling matches a stored one. | `HttpInputTest.refusesAMalformedQuotedIdempotencyKey` |
| Despite its stated age, a move from a paused node's socket undid a later pin. | The age was that of the connection's last data, which a pipelined request or a TLS `close_notify` renewed. A closed socket, the first suspect, was already refused. | `close_notify` counts as a close, and a command with later input gets its earliest possible arrival time. | `OutageIT.moveThatWaitedInPausedNodeDoesNotUndoLaterPin` |
| A slow clock applied a payment twice, and fast clocks blocked customers for days. | Expiry followed wall clocks. | The watermark advances by measured monotonic time. | `WrongClockTest` |
| Bodies, `false` conditions, `Content-Range`, `If-Match` on a read and foreign origins were ignored. | No check. | Each is honored or refused. | `HttpInputTest`, `RequestHeadTest`, `HttpConnectionTest` |
| `put C k -hello` exited with 0 and did nothing. | It was parsed as `-h`. | Short options do not cluster, and help takes no other argument. | `MainTest.refusesAValueThatResemblesAnOption` |
| Generated clients could not send or receive a value. | Binary bodies had no schema. | They have one. | `GeneratedClientIT` |
| The Prometheus certificate could set a balance, and an expired certificate worked on a resumed session. | No narrower role; validity was checked only in full handshakes. | Role `monitor`; a check after every handshake, and a timer. | `AccessTest` |
| One `export --dir` brought EU and US records to one machine. | It followed hints. | With a directory of `init` it stays in one jurisdiction. | `ImportExportIT.staysInOneJurisdictionWithADirectoryOfInit` |
| `chmod -R` made a disk count as a copy. | The marker held a change time. | It holds an inode number and a birth time. | `TrustMarkerTest` |
| 200 connections that did not read a 4 MiB value ended a node. | Responses had no node-wide bound. | Budgets of memory and connections per port. | `ClientLimitsIT` |

## Device errors and full disks

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Erasures were signed while the values were on the device. | After a failed sync the page cache showed zeros, and recovery skipped the overwrite. | Recovery and read-backs read the device (`device-errors.md`). | `SegmentStoreDeviceErrorTest`; planted bug `OVERWRITE_SKIPPED_FOR_CACHED_ZEROS` |
| Other jurisdictions could not locate a customer who was damaged on every replica. | Every border message waited for intact records, decisions included. | Queries, first chunks and aborts that clear the records no longer wait. | `DamageRepairTest` |
| With one full disk and one node down, writes retried until their timeout. | An unreachable voter counted as having space. | They are refused at once. | `FullDiskTest` |
| `local start` would time out with a full disk or an unrepairable customer (from the source). | It waited for problems that need an operator. | It reports them and returns. | `ShardReportsTest` |
| One damaged disk left a customer damaged on every replica. | Lagging replicas adopted a damaged peer's header while their stores and logs had the last intact changes. | A replica adopts only when no replica can supply the records (`damage.md`). | Simulator: 6 of 100,000 seeds; `DamageRepairTest` |
| The scrubber reported intact staged copies as different. | A chunk after a cancelled freeze reset the watermark to 0, and only some replicas had dropped the expired records. | The watermark of a stream never falls. | Simulator: 2 of 100,000 seeds (9546, 93077); `REPLICAS_AGREE` checks it |
| An unreadable sector in a log or manifest stopped the node at every start. | Every read error was fatal. | It is overwritten, and is damage if it may have held records. | `SegmentedLogTest` |
| With two full disks, writes hung, leaders resigned, and reads failed. | Followers refused admitted entries, and clients repeated the refusal. | Admitted entries commit in preallocated space, and the refusal ends the call. | `FullDiskTest` |
| A node could not restart on a full volume, or could not vote afterwards. | The start wrote files, and its checkpoint copied more than the log had room for. | The files have fallbacks, and the checkpoint waits. | `FullDiskTest`, `TopologyHolderTest`, `HealthyClusterIT` |
| In another locale, a full disk stopped the node. | ENOSPC was recognized by its English message. | The C library supplies the message. | `FileDiskTest`, in the locale of the run |
| With one node's wall clock wrong by 10 s, a move that had waited in a paused node took a customer abroad after a later pin. | Two leaders compared their own wall clocks. | A leader whose clock differs from both peers' by over 1 s uses the median. | `WrongClockTest` |
| `region recover` said that all given erasures hold, although a node had found one undone in another restored jurisdiction. | The node only logged it. | The command lists those, and says to locate the others. | `RegionRecoveryTest` |
| A customer whose creation a recovery had lost got its old versions, epochs and move ids again when it was created anew. | Only existing customers were raised to the floors, and the checker exempted this case. | A creation starts at the floors of the incarnation. | `RegionRecoveryTest`, simulator `RECOVERY` |

## Losses and wrong answers of `02d99eb`

Each test was seen to fail without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two failed reads at a start zeroed a shard's log or store. So did a file system with blocks of 128 KiB. | Every read error counted as a lost block, and two lost manifests as an empty shard. | Reads are retried, only a repeatable media error on a responsive device is damage, an unreadable manifest stops the node, and large blocks are refused (`device-errors.md`). | `SystemCallFailureTest`; simulator fault `TRANSIENT_READ_ERRORS` |
| One failed `access` call zeroed a log segment, or made a data directory untrusted. | `Files.exists` returns false after any error. | Only ENOENT means that a file is missing. | `SystemCallFailureTest` |
| A payment was applied twice after `region recover`. | A reconciled departure kept the header's clock reading, so the time abroad advanced the returning watermark again. | Every change sets the watermark and its reading together, and only a resident's watermark advances. | `ResultExpiryTest` |
| Stored results never expired if a restart, a re-home or a move lay between a customer's writes. Without another write, a key replayed after any time. | The watermark advanced only between two writes under one process, and only after the lookup. | A shard bounds the age of other clocks' readings by when it applied them, and logs that. The lookup uses the present watermark. | `ResultExpiryTest`, `ObservedClocksTest` |
| A re-home that a relay had held undid a later pin. | A command's age covered its wait in the node, but not in the network. | HTTP requires `expected_epoch`, and every re-home raises the epoch (`late-commands.md`). | `HttpInputTest` |
| A client that sends a key with every POST could not abort a move. | A key on an abort or a read was 400. | It is accepted and ignored. | `HttpInputTest` |
| After `region recover`, a revoked certificate read and wrote again. | The survivor's map lacked the revocation, and its next version replaced every copy that had it. | Maps merge their revocations. Before a node stores the order, it applies those of the other jurisdictions, `cluster.json` and the audit logs. | `RepairIT.keepsRevocationsThatOnlyAnotherCopyKnows` |
| `export` truncated an unrelated `--file` when given an old `--checkpoint`, left no record with one path for both, and left part of the records under the final name after SIGTERM. | The checkpoint held only a length, and the output was written in place. | The output is `FILE.partial` until it is complete, the checkpoint holds its CRC32C, and the two paths must differ. | `ImportExportIT` |
| A keyed creation that was repeated after a move got `customer_exists`. | Only the issuer accepts a creation, and its stored result had left with the customer. | A move from the issuer keeps the key's digest, the home and the epoch in the tombstone. | `RetryTest` |
| The transfer example, and with it one harness run, failed with `no client for jurisdiction`. | `CustomerRouter` followed the stale hint in an isolated replica's retryable error. | It follows such a hint only where it has a client. | `TransferIT` |
| After an upgrade from 0.1.0, no erasure finished for minutes, and then writes failed. | The scrubber marked each segment without a parity as damaged, and checkpoints and purges waited until none was. | Nothing waits for that rewrite, and a purge no longer waits for the cleaner at all. | `SegmentStoreCorruptionTest` |
| A node with a 497 MB log ran out of a 700 MiB heap at its start. | The whole log was applied in one batch, so the store held a second copy, and the first checkpoint kept every entry until it had copied it. | The log is applied only as fast as checkpoints save it, and the first truncation waits for that. | `LongLogRestartTest` |
| After a recovery, a restart made the intact disks of new nodes count as old. | A shard without a partition has no peer to learn the incarnation from, and its witness knew a higher one. | A shard without state is older than no incarnation. | `ForeignWitnessTest` |
| The signed `started_at` of a move that a recovery reconstructed was later than its cutover, and its `destination_home` was always the first region. | The recovery used its own time, and the default region. | The status and the receipt omit both fields. | `RegionRecoveryTest` |
| After an irreversible upgrade, Maven kept the old client. | Both releases were `0.1.0-SNAPSHOT`. | The version is 0.2.0, and changes with every format. | `ProjectVersionIT` |

The simulator had missed the repeated payment, because it stopped checking a customer after a disaster and restarted every
survivor. It now runs a second history after the recovery, and a survivor may keep running. Without the fix, seeds 8603 and
11097 of the first 15,000 then fail with `APPLIED_TWICE`.

These failures were faults of the tests or of their machine:

- 38 of 20,000 seeds failed at `72cc064` because the simulator's own call of `getStatus` met an injected read error. Its
  inspections are now outside the injection.
- The `--membership` harness run reported `file_residency` at `72cc064`. The harness took a backup of a draining node, the
  node erased and released two partitions, and the harness restored the backup. Moves rightly did not wait for that node.
  The harness's exemption for what it restores now includes the customers that the node no longer had.
- The same run failed `liveness` at `c1dd872`. Lost leaderships rose from about 200 to 2,000 per minute, in all three
  jurisdictions. The harness had just been given two shards per node, the load average was 30 on eight cores, and
  the host withheld 3,770 CPU seconds in all. Starvation is inferred from that, not reproduced. The run has one shard per node again.

## Found during the rewrite of the data path, and in daily use

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After two recoveries, the erasure of a lost customer never finished. | The destination's summary omitted the arrival whose records it had lost, so the restored source aborted or forgot that move, and never settled it. | The summary names that arrival, and the source finishes the move. | Simulator: seed 15136; `RegionRecoveryTest` |
| `region recover` accepted a healthy jurisdiction just after a node restarted. | Until it learns the commit index, the replica reports the finished reconciliation in its log as running. | That report does not count if a leader of at least its term has finished. | Simulator seed 13352 at `db113cf`; `RecoveryProcedureTest` |
| One request of 23 MiB, from any client, took 972 MiB of heap. | Only a transaction's fields were counted before decoding. A recovery order with 12 M empty disks was decoded before the role check. | Every command has a limit on its fields. | `RequestViewTest` |
| 30 s into a failback, customers of the returning region were re-homed to the next one. | The node led their groups already, while its applications stayed away until it was ready. | Homes do not follow traffic while another region leads one of the shard's home groups. | `HomeFollowingTest.customerStaysWhileItsRegionTakesItsGroupsBack` |
| While a node was dead, a healthy node of another region distrusted its disk. Three partitions had no leader for 111 s, until the dead node returned. | A former peer had missed the replacement of that disk. A replica move put the new disk into a holder set that never had the old one, which counted as proof that it was the earlier one. | A node reports the disks that precede its own in its holder sets. **Still open** if it no longer has a partition that the old disk held. | Fault harness, seed 278719733; `ReplacedDiskTest` |
| `join()` in a callback hung other threads' calls past their timeouts. | It blocked the thread that completes calls and times them out. | The client's futures throw there. | `DomicileClientTest` |
| A generated Java client threw on `"receipt": null`. | Generator 7.14 validates a required object without a null check. | The field is optional in the schema. | `OpenApiTest` |
| A receipt that a Python client had saved failed verification. | Times were compared as text. | They are compared as instants. | `ReceiptCommandTest` |
| Every write failed while `status` and the log named no problem. | They used a fixed 64 MiB, and shards stop earlier. | Both report the shard's own decision. | `FullDiskTest`, `ShardReportsTest` |
| A new node raised the alert to replace its disk. | Only `--bootstrap` formatted the logs, and an unformatted log counts as damaged. | Every new directory gets formatted logs. | `DataDirectoryTest` |
| After an interrupted `--bootstrap`, a jurisdiction stayed `recovering`. | The label, which is written first, counted as a finished format. | A directory without data is formatted again. | `DeployCommandsTest` |
| A valid payment got 400 after a pause in its body. | The timeout was reported as `invalid_argument`. | It is `unavailable`. | `HttpConnectionTest` |
| A node did not start with a full temporary directory in Docker. | The fallback for native libraries was `/dev/shm`, which is `noexec` there. | They are loaded from `lib/`. | `HealthyClusterIT` |
| Each `bench` run had a latency spike in its first seconds. | The generator took new branches at time 0, so the JVM discarded its compiled request path; its heap also still grew. | The warm-up has phase boundaries, and the heap is touched first (`client-cpu.md`). | None; seen in the JVM's deoptimization log |
| After a catch-up, a read returned an old version, and a payment could be applied twice (7 of 48,000 seeds; never released). | The read-ahead wrote a customer's unsaved changes through, but not the part of a delta that had spilled to disk. | Such a customer is not read ahead. | `ReadAheadTest` |
| **A move lost seven acknowledged writes** (simulator, `ONE_HOME`, seed 65387). | A queued task kept its timer, so it ran again after the move driver had dropped it. It opened a second transfer, which thawed the first one's freeze. The first then committed on the acknowledgement of its outdated final chunk. | A step cancels its task's timer, and the driver cancels a dropped task. A transfer commits only while the customer is frozen at the final chunk's version. | `LoopSchedulerTest`; the seed passes with each of the three changes alone |
| A move copied only 10 chunks per second, and was unfinished after 60 s (simulator, `LIVENESS`, seed 151607). | Reordered chunks waited in the router's wait list, which held two tasks in this scenario. The others were dropped, and each gap cost the source a timeout. | A shed chunk returns to the border inbox's queue, within its byte limit and the chunk's original deadline. | `LargeMoveTest` |
| A read in an idle jurisdiction without a leader timed out as `overloaded`. | The shard refused the last attempt at its deadline, before the client's next tick expired the call, and that refusal replaced `unavailable`. | A refusal at the deadline replaces no earlier failure. | `OverloadTest`, `SurvivorRebuildTest` |
| The simulator counted 362 idle border frames in 5 s, although 180 disk reports were sent. | Network jitter put the replies to 11 reports into the interval for two witnesses. | `TrafficMeter` counts a reply at the time of its report. The limit is unchanged. | `ScaleSimulationTest` |
| The simulator reported two headers for one sequence number after a recovery (`ONE_HOME`, seed 43478), although no replica had the first. | The survivor applied an in-flight append 5 ms after the disaster, and lost power before its log was synced. The checker assumed that every header applied after a disaster survives. | At the survivor's first restart, a header from before the disaster counts as lost if no other replica has applied it since and the reopened store lacks it. | `SurvivorHeadersTest` |
| A reverse scan omitted records (found by review; never released). | A scan that deletion markers had interrupted before its first record cached an empty list of newest records. The next put in the prefix then counted as its greatest key. | Such a scan caches nothing. | `DeletionMarkerScanTest` |
