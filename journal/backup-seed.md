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
