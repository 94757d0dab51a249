/** Jurisdiction moves: the border protocol, the source's driver, the destination, and erasure by holders. */
@NullMarked
package io.domicile.core.move;

import org.jspecify.annotations.NullMarked;
