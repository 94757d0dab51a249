/** The node process: its configuration, start order, shard threads and shutdown. */
@NullMarked
package io.domicile.server;

import org.jspecify.annotations.NullMarked;
