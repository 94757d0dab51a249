/** Pure functions on the state of one customer, which partitions, moves and requests share. */
@NullMarked
package io.domicile.core.customer;

import org.jspecify.annotations.NullMarked;
