/** Serves the change feed from the journals of the customers. */
@NullMarked
package io.domicile.core.feed;

import org.jspecify.annotations.NullMarked;
