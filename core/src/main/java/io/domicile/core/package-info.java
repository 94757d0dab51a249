/** The protocol core. It has no threads, sockets or system clock; {@link io.domicile.core.Shard} is its entry point. */
@NullMarked
package io.domicile.core;

import org.jspecify.annotations.NullMarked;
