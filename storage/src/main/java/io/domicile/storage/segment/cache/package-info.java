/** The write-through cache of a shard's records, of the newest records of a prefix, and of key filters. */
@NullMarked
package io.domicile.storage.segment.cache;

import org.jspecify.annotations.NullMarked;
