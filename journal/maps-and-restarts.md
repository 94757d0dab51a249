# Spreading maps, and restarting nodes unnoticed

## Maps outside the catalog

A node learns its own jurisdiction's map from the catalog. Three cases cannot use it: a new node that dials a node which
has not heard of it, the maps of other jurisdictions, and a removed node, which the catalog's replicas refuse.

| Option | Why not, or why |
|---|---|
| The whole map in every link handshake | A node pair has shards times lanes of links, so one change is sent that many times. An open link never learns. |
| Maps as border messages of the core | Each shard would hold and store its own copy, and a refused node has no link to send them on. |
| A separate handshake that compares versions (chosen) | One per node pair, on the handshake thread. A map is sent only to a node that stated a lower version. |

The exchange runs with one random node per jurisdiction every 5 s, with two after a change, and with any node that refuses
a link. Both sides learn, so successors of vanished foreign nodes introduce themselves. If both jurisdictions replace all
their nodes while they cannot reach each other, the operator must update a topology file. The time to reach 999 nodes is
not measured.

## Rolling restarts

Setup: nine nodes and the load generator on 8 of the 32 virtual cores of a machine that ran other work, emulated delays,
`bank-steady` without placement changes, 2,000 customers, 3,000 operations/s. Each node got SIGTERM as soon as the previous
one was ready. No run had a miss, a violation, a retry outside the client or an election.

| Version | Nodes restarted under load | Load average of the machine | Slowest request |
|---|---|---|---|
| Ready once caught up | 7 | 52-67 | 406 ms |
| The same, with 4 s between ready and the next stop | 3 | 27-33 | 127 ms |
| The same, with no pause | 9 | 56-75 | 301 ms |
| Ready after failback | 9 | 25-35 | 154 ms |
| Ready after failback | 9 | 32-40 | 319 ms |
| Ready after failback | 9 | 36-48 | 152 ms |

The log of the first run showed the next node stopping before the failback delay of 1 s had passed. It handed 14 groups at
once to a process that had listened for 1.6 s. `/readyz` now waits until the home groups have returned. The other work on
the machine varied too much to attribute a gain to that change alone, and one of its three runs exceeds the target of
250 ms.

A handover takes about 40 ms between warm processes. The first guess was that class loading dominates a failback, but only
about 80 classes were loaded at that point. The remaining suspect is interpreted code that competes with the compiler for
CPU. Not tried: returning groups one at a time, and an ahead-of-time cache with method profiles.

### The stall was before the failback

On a quiet 8-core machine (5,000 customers, 2,000 operations/s, a minute of warm-up), the slowest request took 497 ms.
The suspicion of the failback was wrong: the slow windows were the two seconds after a node began to listen, before it led
anything. A stack sampler showed the shard's thread busy for 1.8 to 1.9 s there, with class loading and the first TLS
connections. Clients reconnected at once, and sent their residence probes to that replica because it is the nearest. The
maximum matches the client's 400 ms of silence detection.

`StartupGate` now delays the handshakes of applications until the shard has caught up. Returning groups one at a time was
therefore not built.

| Machine | Slowest request without the gate | With it |
|---|---|---|
| A | 497 ms; 442 ms with the sampler | 148 ms, 138 ms |
| B | 371 ms | 477 ms, 477 ms |
| C | | Saturated (load average 33), 35 to 45 s per restart, not finished |
| Three machines, two cores per node | | 135 ms |

The speed of B and C varied widely between runs: a restart on B took 5 to 19 s. B shows no gain. Its first run with the
gate had twice the usual p99 throughout, and the cause in the second was not found.

### A false `foreign_copy`

The 138 ms run reported one `foreign_copy` in a log segment of `br-2-0`. The bytes were `VKGE00018`, an 8-byte sector
header that began with `6a8`, and then `tsl`. The header had cut the marker `VKGE00018tsl` of a resident customer, and
spelled `VKGE000186a8`, which is the valid marker of a foreign one. That string occurred once on the node, and not on the
other two replicas. The benchmark's two check digits make this rare but not impossible, and the search is unchanged.
