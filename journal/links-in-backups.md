# Whole transactions in seeds and restores

**Problem.** A backup has each customer's state at any time, except where a purge, an arrival or a gap has left only an earlier or a later one, and it has nothing of a customer who has left.
A seed served those states beside exact ones, and a restore undid only the named customers' parts. The backup knew which writes were parts, but not with whom.

## Decision

The feed gives an agent the link of each part, looked up when it is read, and a snapshot brings the links of the present stay. The repository also stores the periods of which it has every part:
each chain, the 20 hours before a snapshot, and the time before an arrival. One query lists a customer's parts in a range, and the periods in which it was written and may lack some.

| Command | Rule |
|---|---|
| `backup seed` | An inexact state is served only if it has no part, known or unknown, between its time and the seed's. A resident is quarantined if a later part names a customer who has left, or is unknown and precedes a departure. |
| `backup restore` | For each part whose presence changes, every other customer is restored too, is in that state already, or has only read. The customer's journal covers the writes that the agent lacks. |

A seeded customer has a link horizon instead of links, so the search of `region recover` reports only the later transactions that it finds abroad.
The exact counterparts of an inexact customer are served, since they are one cut: a purged payer must not stop a merchant. Each node runs the seed's pass itself, and `region recover` compares a checksum of the agent and the findings.
Whether a recovery has kept a part follows from the highest record version in the next snapshot. A part that only deletes can therefore look lost, which at worst refuses a restore.

| Rejected by reasoning | Why |
|---|---|
| Seed the links, and leave all to the search of `region recover` | An erased customer has none, they last 20 hours and a backup for days, and the journal, which replicas derive, would need a feature level. |
| Quarantine every inexact state | It hits every new or purged customer. |
| Refuse the seed | One move would block a jurisdiction. |
| Restore the counterparts automatically | Through a merchant, that reaches everybody. |

## Compatibility and cost

All fields are optional, and the records have keys that release 0.4.0 cleans but never reads, so nothing waits for a feature level. Each part is marked by itself, so one that an older node or agent has handled is unknown.
The snapshots that follow an upgrade bring the links of the last 20 hours. An agent of 0.4.0 lists no parts: a seed then takes every change of a version for one, and a restore warns.

A node makes one more lookup per part that it sends to an agent, and a part takes about 30 bytes more in the repository. A seed reads every customer's chains once more, and twice if somebody has left since its time.
None of that was timed.

## Not covered

- In a history of 0.4.0 that follows a recovery, a creation looks like any other later state, so that empty customer is quarantined.
