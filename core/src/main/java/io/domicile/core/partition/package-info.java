/** The state machine that joins the three logs of a partition into one history per customer. */
@NullMarked
package io.domicile.core.partition;

import org.jspecify.annotations.NullMarked;
