/**
 * Owns the write-ahead log.
 *
 * <p>The log is one sequence of blocks, addressed by <em>offset</em> and stored in consecutive preallocated segment files.
 * It interleaves the records of several shards, each a <em>stream</em> with its own positions and truncations.
 * Records are split into fragments that fill the blocks, and a block consists of checksummed sectors. A manifest names
 * the range of offsets that must exist. After the records, each block is zero or <em>stale</em>: it still holds truncated
 * records from before its segment was recycled.
 */
@NullMarked
package io.domicile.storage.wal;

import org.jspecify.annotations.NullMarked;
