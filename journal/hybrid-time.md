# Hybrid time

## Problem

A feed's cursor, a consistent cut and a restore point are times. They need commit times that increase within each customer and each
group's log, and that are near real time. The header's two clocks have arbitrary origins. The simulator steps wall clocks by up to four
days, and a counter that never decreases keeps any step forward for that long.

## Which clock the counter follows

| Option | Result |
|---|---|
| The leader's wall clock | One fast node moves every shard that replicates with it. It is now the planted bug `COMMIT_TIME_FROM_LOCAL_CLOCK`. |
| The slowest region | One slow clock stops time. Not built. |
| The median, or the slower of two while a region is down | A slow clock stops time during a region loss. Not built. |
| The median, in which a silent region counts with the previous median | Chosen. With two regions, the clock continues on the monotonic one, between their readings. |

A region counts with its slowest node, because a lag ends with its cause and a jump does not. Heartbeats already carried the sender's wall
clock, so the median needs no message, and an idle cluster sends nothing more. A stamp reads no clock.

## Where the counter rises

The first version raised it when an entry was appended, and also when a change or a copy was applied. Applying alone is not enough: a
leader's pipelined and inherited entries are not applied, and a held or skipped one may never be. Appending alone is enough, once the
stamp also exceeds the customer's header. The second mechanism was removed, because it would hide a merge that fails to adopt the counter
until an entry has a time but no customer.

## Repairs of gaps

After a recovery, the repair of a gap is appended to the old home's log, but precedes changes that the new home stamped long ago. No time
fits both orders. An old time would break the order of the log. The repair gets a new time, and the applier raises the time of each
released change above its predecessor's. That is the same on all replicas, since they have the same predecessor. A clearing change may skip
its predecessors, so it is never raised.

## Moves

The last chunk carries the customer's time. So two fast regions of one jurisdiction can move the times of another, through any customer
who moves. A limit on the adopted time would prevent that, but the order within a customer would then depend on wall clocks. Refusing such
a move would make relocation depend on them. Deadlines must therefore use the median clock, and not the counter.

## Closed time

Ticks could follow a setting in the map. They follow demand instead: a reader's shard sets a flag in its heartbeats for 5 s. So a cluster
without a reader logs none, whatever its settings, and a new reader waits for one heartbeat and one tick.

The leader computes a tick's resolved time. A replica cannot, because a copy or a restart can put its store ahead of its log, so that an intent
looks resolved too early. The leader does not search its pending changes for prepares, but stops at the first of them. That delays the resolved time
by about one commit.

The first planted bug let a tick pass a held change, and 200 seeds did not reveal it. A change that waits for a release is later than that release,
so the old home's ticks already keep the closed time below it. The applied index matters for a change that was scrubbed, or replaced by a marker.

Followers accept other entries without a customer into the log's reserve, which ticks would use up on a full disk. So ticks are admitted like writes.

## What the tests missed at first

Four of eight scripted planted bugs went unnoticed: those of replay, checkpoints and merges. The catalog agents write about three times a
second, and the catalog's header gave each restarted shard its time back before the customer's next write. That happens only on the shard
of the catalog, so the scripts now stop the agents. A merge that adopts the counter without logging it was still hidden, by the checkpoints
of the following merges. The checker now requires the counter before every base.

## Cost

By the encoding, a header grows by 9 bytes. The write-ahead log has the header of an entry with contents twice, so that grows by 18. An
index entry grows by 8 bytes, and by a reference for its work.
