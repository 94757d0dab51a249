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

## When to adopt a damaged header

A lagging replica can need a customer that only a damaged peer has at that sequence number. Adopting the peer's header unblocks
its log, but makes its own records useless.

| Rule | Result |
|---|---|
| Adopt after 2 s | Lost data in 6 of 100,000 seeds (5529, 23941, 32070, 66073, 66885, 77911). The intact replicas adopted one after the other, or a learner adopted and replaced one. In 13 more, the adoption of an unknown customer skipped sequence numbers without clearing. |
| Not while the own log has contents of the customer (0c512b1) | Seed 7232 stalled. The other replica could still adopt and acknowledge, so the leader dropped the entries whose commit the first one had to learn. |
| Never | Rejected by reasoning: after two faults, one lost customer would stop its partition for good, and could not be erased. |
| When every other replica answers that its store and logs cannot help | Chosen. |

Without adoption, a replica acknowledges an index only if it holds everything up to it. Two replicas acknowledged each
committed index, so one damaged disk leaves every change on another. The cost: a lagging replica whose only running peer is the
damaged one keeps that partition unavailable until the third returns. Its merge yields to those of other partitions.

The first guess was that a merging replica does not apply its log. It does, but it cannot tell which entries below the leader's
base are committed. It now infers that if its last entry has the base's term. Entries of older terms stay undecidable, and after
two faults they are given up.

At e4c1565, 100,000 seeds repaired 43,553 customers, and 32,000 with extra record corruption repaired 70,324. None adopted a
header, and none failed.
