/**
 * Owns the write-ahead log.
 *
 * <p>The log is one stream of bytes, addressed by <em>offset</em> and stored in consecutive zero-filled segment files.
 * Records are packed into frames, and frames into checksummed sectors. A manifest names the range of offsets that must
 * exist. Everything outside the records of that range is zero.
 */
@NullMarked
package io.domicile.storage.wal;

import org.jspecify.annotations.NullMarked;
