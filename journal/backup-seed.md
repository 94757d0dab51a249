# Seeding a jurisdiction from its backup

**Problem.** After the loss of all disks, the only way back was copies of node directories, which keep erased customers. `region recover` already reconciles an
old state with the other jurisdictions, so a seed only has to look like such a state: a store, and empty logs with a base and `TRUST_OLD`.

## Keeping seeds apart from other data

A seed has each customer's newest header, because that keeps departed customers out, but the records of an earlier time. So it has the sequence number of
newer records, and a merge cannot tell the two apart. A seed beside a surviving disk, or beside a seed of another time, would leave replicas that differ.

| Option | Result |
|---|---|
| Add the time to every sequence number | Two seeds agree on the later one, but a seed outranks a surviving disk with newer data. Rejected by reasoning. |
| Start a new incarnation, with the time as its id | The existing check stops the other disks. One seed by mistake would stop every healthy node. Rejected by reasoning. |
| Let the command ask the other nodes | It misses a node that is down. |
| **Store the seed's time, and send it in heartbeat replies** | Shards with data and different times get no session, and the seed, or the earlier seed, stops. The next recovery clears the time. |

The incarnation of a seed is 0, so the disk of any real recovery outranks it by the existing rule.

## Headers without records

The backup has no staged records. A `PREPARED` header would let the recovery activate an empty customer, so it becomes `STAGING` without a stream. A resident without
a complete snapshot becomes `lost`. `BackupSeedTest` plants the first bug, and the missing comparison of times.

## Interruptions

The mark is the first record, each customer is one import, and the groups' bases follow the last checkpoint. So an interrupted seed leads no recovery. The command
accepts its own unfinished directory, since deleting the files would leave contents in blocks that no erasure reaches.

**Not covered.** No random seed of the simulator draws a seed from a backup; only scripts do. Several nodes per region were seeded only in the simulator.

## Under `bank` load

Two runs at `e1fe4c8d` had nine nodes, three agents, 30,000 customers and 6,000 operations/s on four busy cores. `eu`'s agent was killed, and `feed read` recorded the feed.
Then all disks of `eu` were wiped, and the runbook was followed, but without receipts or audit logs, which `region recover` does not require while the other
jurisdictions serve. `audit` found nothing after either. The first run was short of CPU time: it missed 55,069 requests and the latency limits.

| Run | Feed against an export before the wipe | Feed at the restore point against an export after the restore |
|---|---|---|
| With 10 moves/s, a region loss, and a second kill of the agent during that loss; wiped after the load, and restored to a time within it | 11,832 customers and 443,050 records were equal. `bench --feed` had no violation in 174,141 changes; moves erased 265 more unread. | No customer was missing or extra, and 4,690 had changed since that time. All residents of that time were equal. Of 59 later arrivals, 32 had a state of their history up to 634 ms after the reader's snapshot, because the agent completed its own later. |
| With 30 moves/s; killed and wiped under load, and restored to the latest point | | No common customer differed, once three arrivals were compared with a state up to 280 ms later. Two of those had arrived before the restore point. The feed's reader was killed too, and had 2 customers more, who were then listed in `us` and `br`. It lacked 9 others, probably inbound moves that finished after the recovery; they were not traced. |

After the second run the three jurisdictions listed 29,993 customers, none twice, and 7 were quarantined. That fits the rule that a customer who arrived within the backup's lag is `lost`.
Such a customer loses all its records, not only those of the lag: the source and its backup erase without waiting for the destination's backup. While the
destination's agent is down, no arrival there is in any backup. Release 0.5.0 [makes that erasure wait](backup-during-move.md).

## Speed

On an idle machine at `e1fe4c8d`, a seed of 199,651 customers read 2,165 MiB in 27.3 s, or 83 MB/s. It waited for each page on a new TLS connection.
It now keeps its connections, and reads four partitions at once. That change has no measured gain yet.
