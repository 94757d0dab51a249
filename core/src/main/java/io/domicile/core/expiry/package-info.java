/** The deletion of records whose deadline has passed, and the expiry of the journals of idle customers. */
@NullMarked
package io.domicile.core.expiry;

import org.jspecify.annotations.NullMarked;
