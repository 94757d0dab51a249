# Expiry of stored results across clocks

## Problem

A stored result must last for its retention and then expire, and no wall clock may decide that. The watermark advanced only
between two writes under one process. So a restart, a takeover, a re-home or a move between writes lost the whole interval, and
the lookup used the watermark of the previous write. A key that was reused after 27 hours replayed instead of paying.

The header's clock reading was also cleared by each kind of departure, and the departure that `region recover` deduces forgot it.
The time abroad then counted twice, a result expired early, and a payment was applied twice.

Seven of the twelve cases of `ResultExpiryTest` failed before the change, the double payment among them.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Clear the reading when a copy is staged | Fixes the double payment only, and keeps a rule that every new kind of change must remember. |
| A replicated clock per group | Idle groups would need entries. A re-home needs an upper bound of the new group's clock, which its old leader lacks. |
| The new leader stamps each customer | Takeover work would grow with the number of homes. |
| A process resumes its predecessor's clock | Covers restarts only, and a restored disk can make the clock jump. |
| Extrapolate a peer's clock from heartbeats | Too early if the peer was suspended after its last heartbeat. |
| Bound a reading's age by when this replica applied it | Chosen. It needs no message, and holds for any delay. |

## Design

Every change sets the watermark and its reading together, in one method, and only a resident's watermark advances. A shard keeps the
highest reading that it has applied of up to 256 clocks, with the time of that, and logs the table each minute and at each checkpoint.

Expiry is still late by the leader's downtime plus up to a minute per restart. After a rebuild, or once a clock has left the table,
the age counts from the copy or from the start of the process.
