# A home that lags another region's log

## Problem

A creation commits in the group of the digest's initial home, and a re-home in the old home's group. The new home only follows that log, and nothing bounds its lag. After 60 ms a waiting request
made it copy the customer from a random peer. A peer with a congested link paused that stream for 5 s, and every other copy of the slot waited behind it.
With one link limited to 500 kB/s, 34% of a region's first writes took over 1.5 s, and 14 of 500 failed with the false message "no confirmed leader".

## Options

| Option | Result |
|---|---|
| Ask only peers without a backlog | 4 of 500 stayed slow in an earlier trial. A repair needs the answers of all peers, so it could not end during congestion. |
| A fifth slot for awaited copies | Not built. A customer's digest selects its slot, which keeps two imports of one customer apart. |
| An awaited copy goes to a peer without a backlog, to the front of its slot, and ends a stream that waits on a congested link. Its first chunk never pauses. Other copies still draw the congested peer one time in 16. | Chosen. None of 500 first writes took over 1.5 s, in one run. The four parts were not measured apart. |

`SlowLinkTest` has the same case for re-homes. Its first version passed without the fix for ten of twelve customers, because only the large value's own partition lagged.
