/** The time, counters and durability queue that all parts of a shard share. */
@NullMarked
package io.domicile.core.runtime;

import org.jspecify.annotations.NullMarked;
