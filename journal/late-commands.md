# Late placement commands

## Problem

A relay held an HTTP re-home. The caller timed out and pinned the customer elsewhere, the relay delivered, and the customer
ended pinned in the wrong region. Moves and erasures took the same path. The placement version protects only the time after
the node's own client has learned it, so each earlier fix had tried to measure the time before that.

## Options

| Option | Result |
|---|---|
| The command's age from `TCP_INFO`, compared with the wall time of the last command (`02d99eb`) | Covered a paused node. It needed three repairs: pipelined input, a median of three wall clocks, and late heartbeats. No node can measure time in the network, so it could not cover a relay. |
| The caller sends a timestamp | Depends on the caller's clock, and breaks released programs as much as an epoch does. |
| **The caller names the epoch** | Needs no clock. Released HTTP programs must add one parameter. |

## Decision

HTTP requires `expected_epoch`, and every accepted re-home raises the epoch, so a redundant one also outdates earlier
commands. That deleted the arrival tracker, the age in requests and in `PlacementOptions`, the record of the last command's
time, the peers' clock estimates, the count of redundant re-homes, and the assumption about wall clocks.

The Java client needs no epoch: only an open call learns the placement version. An open call that overlaps another command may
now follow it, where its age refused it before. The two are concurrent, so either order is right.

The 428 needs the current epoch. `locate` was the first idea, but it asks other jurisdictions, and has no epoch for a customer
whose records a recovery lost, who must still be erasable. So the gateway sends the command with an epoch that no customer has.
The first version of that left an `erase` order in the audit log for each refused request; a test caught it.
