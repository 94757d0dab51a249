/** Owns the storage contracts of a shard. */
@NullMarked
package io.domicile.storage;

import org.jspecify.annotations.NullMarked;
