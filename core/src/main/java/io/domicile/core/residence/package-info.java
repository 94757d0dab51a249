/** Tells clients which customers have left the jurisdiction, so that they need no probe for the others. */
@NullMarked
package io.domicile.core.residence;

import org.jspecify.annotations.NullMarked;
