# Journal

Each page records one design decision: the problem, the options with their numbers, and the attempts that failed. Its figures are those of its time; [the manual](../docs/performance.md) has the current ones. [`bugs/`](bugs) has one page per bug.

## The protocol

- [Decisions in the protocol core](core-protocol.md)
- [A boundary around Raft](raft-boundary.md)
- [One path into the store](partition-applier.md)
- [One path for all commands](command-path.md)
- [Hybrid time](hybrid-time.md)
- [Expiry of stored results across clocks](result-expiry.md)
- [Late placement commands](late-commands.md)
- [One streaming protocol](streaming.md)
- [Acknowledged links between nodes](acknowledged-links.md)
- [Large values on slow links](slow-links.md)
- [A home that lags another region's log](lagging-home.md)
- [Why not super regions or placement restrictions](placement-elsewhere.md)

## Storage

- [The customer-clustered record store](record-store.md)
- [The write-ahead log, and the RocksDB store behind it](write-ahead-log.md)
- [One log for several shards](shared-log.md)
- [When and how the log commits](log-commits.md)
- [Reusing log space without zeroing it](log-space-reuse.md)
- [The customer index outside the heap](customer-index.md)
- [Reads in place, and the record cache](record-cache.md)
- [Reads that miss the page cache](cold-reads.md)
- [Scans over deletion markers](deletion-markers.md)
- [The record store's background work](store-background-work.md)
- [Device bytes per write](write-bytes.md)
- [Large values](large-values.md)
- [Damage that costs one customer](damage.md)
- [Failed syncs, unreadable sectors and full disks](device-errors.md)

## Moves and erasure

- [Erasure and moves under load](erasure.md)
- [Purges without checkpoints](purge-without-checkpoint.md)
- [Erasures beside bulk work](range-erasure.md)
- [Flow control of moves, rebuilds and re-homes](move-flow-control.md)
- [Receipts on volumes that do not overwrite](volume-check.md)
- [Client retries and residence checks](client-retries-and-residence.md)
- [Residence without probes](residence-filters.md)

## Failures and catch-up

- [Takeover, failback and restarts](takeover.md)
- [The return of a region](failback.md)
- [The outage and the return of a region](catch-up.md)
- [Catch-up by what was missed](deltas.md)
- [Backlogs from the log on disk](disk-backlogs.md)
- [Merges and rebuilds](merges-and-rebuilds.md)
- [A second failure during a catch-up](second-failure.md)
- [Slow nodes](slow-nodes.md)
- [Leaders follow load](leader-placement.md)
- [Spreading maps, and restarting nodes unnoticed](maps-and-restarts.md)
- [Disk identity and witnesses](disk-identity.md)
- [The restart of a jurisdiction](restart.md)

## Disaster recovery

- [Recovery after two regions lose state](region-recovery.md)
- [A recovery refuses to guess the lost history](recovery-attestation.md)
- [No service before the search for partial transactions](transaction-search.md)
- [Quarantine](quarantine.md)
- [The runbook, carried out](runbook.md)
- [Backups](backups.md)
- [The backup of a customer who moves](backup-during-move.md)
- [Seeding a jurisdiction from its backup](backup-seed.md), [whole transactions in seeds and restores](links-in-backups.md)
- [Seeds and restores at a time around a recovery](recovery-gaps.md)

## Features

- [Transactions across customers](transactions.md)
- [Change feed](change-feed.md), and [its gaps](feed-gaps.md)
- [Missing evidence of a transaction](missing-evidence.md)
- [Listing customers](listing.md)
- [Expiry of records and of idle journals](expiry.md)
- [Exporting one version of a customer](consistent-export.md)
- [Exporting one state of many customers](export-cut.md)
- [Import speed](import.md)
- [Repeating an import](import-receipts.md)
- [Roles `reader` and `operator`](roles.md)
- [The web console: nine regions on one page](web-console.md)
- [Client packaging](client-packaging.md)
- [Purges and legal holds](purges-and-holds.md)
- [Rolling upgrades, added jurisdictions and addresses](feature-levels.md)
- [Refusing programs before 0.5.0](old-programs.md)

## Speed

- [Baseline](baseline.md)
- [The main job on the new data path](main-job.md)
- [The `bank` rate and its tail](performance.md)
- [The data path: what bounds it, and the first steps](data-path.md)
- [Where slow writes wait](write-tail.md)
- [The state machine's half of a write](write-path.md)
- [What a write still costs](write-cost.md)
- [The request path: its limit and its cost](request-path.md)
- [Replication without objects](replication-path.md)
- [The shard's own time](shard-time.md)
- [CPU time per operation](cpu-per-operation.md)
- [The shard's loop, the heap and the warm-up](loop-and-jvm.md)
- [The CPU time and the tails of the client and the generator](client-cpu.md)
- [The client's share of the tails, and many clients](client-tails.md)
- [Fewer, larger transfers between clients and shards](client-transfers.md)
- [An I/O thread and one connection per node](io-threads.md)
- [Budgets for clients](client-budgets.md)
- [HTTP throughput](http-throughput.md)
- [Overload, hot customers and the loop's scheduler](overload.md)
- [What the fixes cost the main job](cost-of-fixes.md)
- [Where the manual disagreed with itself or the product](manual-contradictions.md)
- [Comparing with RheaKV and etcd](comparison.md)
- [Figures of earlier releases](earlier-figures.md)
- [Which threads run on which CPUs](cpu-layout.md)

## Scale

- [Scaling to many machines](scaling.md)
- [The catalog and the balancer](membership.md)
- [A balancer that does no harm](balancer-harm.md)
- [Bounded steps of the loop](bounded-steps.md)
- [Idle groups](idle-groups.md)
- [Scale workloads](scale-workloads.md)
- [Runs on separate machines](real-machines.md)
- [`eu` at full size](full-size.md)
- [Where the time goes at full size](where-the-time-goes.md)

## Tests and checks

- [The simulator and the history checker](simulator.md)
- [Routing and simulating a map that changes](membership-simulation.md)
- [Old disks in the simulator](old-disks-in-the-simulator.md)
- [Checking every answer in the load generator](load-generator.md)
- [A benchmark that cannot flatter](pass-rules.md)
- [Gaps of the tests on real threads and processes](harness-gaps.md)
- [Testing an upgrade from the first release](upgrade-test.md)
- [The duration of the tests](test-time.md)
- [The independent promise check](promise-check.md)
- [Independent checks of version 0.3.0](checks-of-0.3.0.md)
- [Checks of 0.4.0](checks-of-0.4.0.md)
- [Checks of 0.6.0](checks-of-0.6.0.md)
- [Leads about maps and moves that got no fix](leads-map-and-moves.md)
- [Leads on discarded entries](leads-on-sequence-offsets.md)
- [Two suspected losses that did not reproduce](leads-on-votes-and-sparse-files.md)
- [Bugs, and what found them](bugs.md)
