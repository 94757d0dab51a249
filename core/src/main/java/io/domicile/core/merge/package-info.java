/** Catch-up: copying the customers for which a peer has a higher sequence number. */
@NullMarked
package io.domicile.core.merge;

import org.jspecify.annotations.NullMarked;
