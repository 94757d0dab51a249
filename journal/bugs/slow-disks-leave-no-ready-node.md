# Slow disks left a load balancer no node

With syncs of 250 ms, `/readyz` failed on all three nodes of a jurisdiction that acknowledged every write. A follower is
`caught_up` only if it has acknowledged what its leader had logged 200 ms earlier, and readiness required that of every group,
because the same endpoint also told a rolling restart when to continue.

| Option | Result |
|---|---|
| A longer lag sample | Moves the threshold, and weakens the check before a leadership transfer. |
| Strict until the node is ready once | A node that starts under slow syncs never becomes ready. |
| Two separate checks | Chosen. |

A node forwards each request to its leader, so its own lag does not keep it from serving. Elections were a second cause that
affects all nodes at once, so a node is now unready only if half of its groups or more have no leader.

`node check-restart` asks the other two regions, which the restarted node's `/readyz` never did. It takes the voters from each
group's leader, since the map lags behind a change of voters. It keeps the strict `caught_up`, so it can refuse while syncs are slow.
