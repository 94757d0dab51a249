# Cached receipts exhausted the heap

Models that tested moves and the store found it.

## Symptom

After 55,000 to 83,000 erasures with small heaps, all three replicas ended with `OutOfMemoryError`, and again at each start.

## Cause

The cache of placements was bounded by count, at 512 bytes each, and by `memory_mib` alone. A placement with one receipt
takes about 3.5 KB. A running node queued each customer several times, which hid part of the excess until a start queued each
once.

## Fix

Each customer is charged once, with the encoded size of its placement and an overhead per move. The caches of placements and
of extents each get an eighth of the shard's memory or heap, whichever is less.

## Tests

`HeaderCacheTest`.

## Cost

Fewer tombstones are cached. With a heap below `memory_mib`, the cache of extents is smaller.
