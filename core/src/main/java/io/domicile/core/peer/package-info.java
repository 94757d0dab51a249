/** Sessions with the other shards of a jurisdiction, and the batching of messages to them. */
@NullMarked
package io.domicile.core.peer;

import org.jspecify.annotations.NullMarked;
