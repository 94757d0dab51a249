# No service before the search for partial transactions

## Problem

A recovery can keep one part of a transaction across customers and lose another. The command searched for those as an ordinary client, after the
jurisdiction served again. Half of a transfer could be spent meanwhile, an interruption shortened or skipped the search, and the search visited only residents.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is refused? | Each suspect customer, or the jurisdiction. | The jurisdiction, including partitions that kept their quorum. The side that has lost its part has no trace of it. |
| Where is the mark? | The Raft membership, the catalog, or each shard's `IncarnationState`. | The last. The first needs a feature level and entries in intact groups, and with the second every request depends on the catalog. Heartbeats merge the state: the higher incarnation wins, and within one, the end. |
| Who searches? | The nodes, or the command. | The command, with code that the simulator's operator runs too. The nodes would need an elected runner and stored findings. |
| From when? | Each run's own estimate, or a stored time. | The order stores it. A later recovery keeps the start of a search that is pending, or whose end lies in the lost time, since its quarantines may be lost. |
| How are the links of a departed customer read? | By the command, or across the border. | By optional fields of the locate query. An operator's certificate is valid in one jurisdiction only. The answer needs no mark and no agent, so two recoveries never wait for each other's search. |
| A counterpart has only an intent. | Wait for its resolve, or ask its decider. | Ask. A damaged decider would block the jurisdiction. If the decider has left, the inquiry would abort the intent, so the part counts as missing. |
| A restore removes links. | Keep them, or store a horizon. | The newest readable ones, and a horizon, as the link record of time 0, which no release scans. Links are unbounded, and unreadable after damage. |
| Links expire after 24 hours. | Quarantine all customers of old partitions, or refuse. | Refuse, with an option. An idle shard records once per hour that it is caught up, so it does not look old. Watermarks pause while the search is pending. |
| A party was erased. | Keep its counterparts in the tombstone, or list it. | Both. The tombstone keeps only the latest links, and only for 24 hours, since they are an erased customer's relations. The exit code stays 0, as for any repeated erasure: no part of it is served, and no command could check it later. |

Every new field is optional, and its absence keeps the old meaning, so none waits for a feature level.

## Cost

The outage of a recovery includes the search: one request per customer, and one per link and counterpart, 128 customers at a time. Its duration at full size
was not measured. An interrupted command leaves the jurisdiction refused until it is repeated. An idle shard appends one log record per hour.

## Not covered

- A node of 0.4.0 ignores the mark, and a command of 0.4.0 sets none.
- A customer who is [rolled back](bugs/search-misses-rolled-back-customer.md) to more than 20 hours before the search's start can lack older parts. It is listed by name.
- An [erased party](bugs/search-misses-part-of-restored-party.md) has only its latest readable links.
