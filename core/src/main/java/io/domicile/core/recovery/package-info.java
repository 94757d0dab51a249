/** The recovery of a jurisdiction in which two regions may have lost state, on an operator's order. */
@NullMarked
package io.domicile.core.recovery;

import org.jspecify.annotations.NullMarked;
