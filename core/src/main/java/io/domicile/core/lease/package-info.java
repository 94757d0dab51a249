/** Heartbeats between shard pairs, which carry the leases of all their groups. */
@NullMarked
package io.domicile.core.lease;

import org.jspecify.annotations.NullMarked;
