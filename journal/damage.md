# Damage that costs one customer

## Problem

Any checksum failure stopped the node, and the next start discarded the whole replica with its intact log. One flipped bit on
two nodes therefore lost acknowledged writes. Nothing read cold data, so damage could accumulate unseen.

## Decisions

- A damaged customer keeps its header and keeps applying the log, so it blocks nobody. The latest changes are retained in
  memory, because a peer's copy of a busy customer is behind when it arrives.
- A footer entry has no redundancy, so its damage cannot name a customer. Distrusting the replica would make two flipped bits
  need an operator. CRC32C locates one flipped bit in an entry, so that case is corrected; wider damage distrusts the replica.
- Replicas compare a sum of keyed record hashes, which is updated by each change after the scan. Two replicas of a busy customer
  then have a common sequence number to compare. A hash of a frozen state would need a snapshot.
- The hash first omitted the records that expire within an hour of the wall clock. The watermark has an arbitrary origin, so
  the horizon is now relative to each customer's watermark.

The scrubber's cost under load was not measured.
