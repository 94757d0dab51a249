/** Decides whether this replica may serve a customer, and grants the right to read and change it. */
@NullMarked
package io.domicile.core.routing;

import org.jspecify.annotations.NullMarked;
