/** Lists a partition's customers at any replica, in a state that is no older than the request. */
@NullMarked
package io.domicile.core.listing;

import org.jspecify.annotations.NullMarked;
