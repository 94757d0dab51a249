/** The protocol that streams records for moves and catch-up: batches, fragments, flow control and timeouts. */
@NullMarked
package io.domicile.core.stream;

import org.jspecify.annotations.NullMarked;
