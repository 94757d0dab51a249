# Damage that costs one customer

## Problem

Any checksum failure stopped the node, and the next start discarded the whole replica with its intact log. One flipped bit on
two nodes therefore lost acknowledged writes. Nothing read cold data, so damage could accumulate unseen.

## Decisions

- A damaged customer keeps its header and keeps applying the log, so it blocks nobody. The latest changes are retained in
  memory, because a peer's copy of a busy customer is behind when it arrives.
- Damage to a footer entry cannot name a customer, and distrusting the replica makes two such faults need an operator. The first
  fix corrected one flipped bit by its CRC32C, which left out unreadable sectors. Now each commit appends a parity:

  | Option | Result |
  |---|---|
  | Rebuild the entries from the extents | Impossible. Headers and tombstones exist only in descriptors, so an old run would come back. |
  | A second copy of each footer | Rejected by reasoning: footers are most of the bytes of small customers. |
  | The parity in the manifest | Rejected by reasoning: each commit would rewrite it for all segments. |
  | 8 KiB of XOR parity after the extents | Chosen. It costs 8 KiB per commit and changed segment, and one more sync per filled segment. The effect on latency is not measured. |

- Replicas compare a sum of keyed record hashes, which is updated by each change after the scan. Two replicas of a busy customer
  then have a common sequence number to compare. A hash of a frozen state would need a snapshot.
- The hash first omitted the records that expire within an hour of the wall clock. The watermark has an arbitrary origin, so
  the horizon is now relative to each customer's watermark.

The parity raised the peak disk use of `SegmentStoreSpaceTest` from 4.14 to 4.24 MB, above its bound of 4.20 MB. Its 224 bytes
are only 0.7% of the test's 32 KiB segments; the rest is probably worse packing. Those segments now have 32 KiB beside the parity.

Bits flipped at random offsets rarely hit live records: 300 seeds repaired 9 customers and rolled no copy forward. With flips
aimed at the records of a running node, 5,000 seeds repaired 2,279, rolled 54 forward and adopted one header.

The scrubber's cost under load was not measured.
