/** Owns the reads of the shard's thread, and the loads that keep them from waiting for the disk. */
@NullMarked
package io.domicile.storage.segment.read;

import org.jspecify.annotations.NullMarked;
