/** Owns the storage contracts of a shard and the data directory of a node. */
@NullMarked
package io.domicile.storage;

import org.jspecify.annotations.NullMarked;
