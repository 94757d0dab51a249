/** Time as the protocols see it: a clock in milliseconds, and timeouts. It depends on no other package of the core. */
@NullMarked
package io.domicile.core.time;

import org.jspecify.annotations.NullMarked;
