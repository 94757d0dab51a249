/** Heartbeats between shard pairs, which carry the leases of all their groups, and the load by which leaders are placed. */
@NullMarked
package io.domicile.core.lease;

import org.jspecify.annotations.NullMarked;
