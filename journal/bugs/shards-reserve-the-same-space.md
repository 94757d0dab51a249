# Purges in two shards reserved the same space

A model that tested the check of a purge's disk space found it.

With 340 MiB free, two simultaneous purges of 200 MiB each filled all volumes.

Each shard counted only its own reservations, although all share the data volume. They now share one `SpaceReservations`, so the second rewrite waits for the first.

`PurgeSpaceTest.shardsOfOneNodeDoNotReserveTheSameSpace` shows it.

Cost: the requests of the second customer wait for both rewrites.
