# Why not super regions or placement restrictions

## Problem

A bank needs three things at once: a record never leaves its jurisdiction, it survives the loss of a region, and it can
move abroad with the old copy provably gone. We first looked at whether an existing design gives that. The facts below
come from a survey of vendors' documentation that was made before this project; we did not run those systems.

## What others do

CockroachDB's super regions name a set of regions and keep all replicas of a row inside it; with three regions the row
survives the loss of one. Its restricted placement merely removes non-voting replicas and excludes region survival. Both
are hints to one global allocator, which has consequences that we could not accept:

| Their property | Consequence | Our choice |
|---|---|---|
| The allocator prefers durability to placement | Under failure a replica may be created abroad | Three independent clusters. No replication message exists on a border link. |
| Any node is a gateway for any row | Contents pass through foreign nodes | Clients talk only to their own jurisdiction, and probe before they send contents. |
| Index keys reach system ranges and logs | Contents are replicated everywhere | No global metadata. Routing uses a keyed digest; the issuer is part of the id. |
| Locality is a start flag | A mistyped flag moves data | The certificate and the data directory name the jurisdiction. |
| Old versions wait for garbage collection and compaction | The old copy stays for hours, without proof | Overwrite in place, then a signed statement per disk. |
| One global liveness range (before leader leases) | One region's trouble stalls all | Leases are between the three replicas only. |

Spanner's geo-partitioning, YugabyteDB's partitioned tables and MongoDB's zones also move rows by an update or a
background migration, keep the old copy for between 15 minutes and two months, and expose keys or traffic outside the
placement. None promises that contents are never sent abroad.

## Options for homes

1. One Raft group per customer range, and re-home by moving the customer to another range. Every re-home copies data
   and needs erasure, and routing needs a directory entry per customer.
2. A lease per customer. Takeover then touches 7 million leases.
3. Three groups per partition over shared records (chosen). A re-home is one entry and takeover is per group. The price
   is that one customer's history runs through three logs, which needs sequence numbers, held entries and catch-up by
   merge.
