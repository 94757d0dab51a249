/**
 * The applied state of customers, and the state machine that joins the three logs of a partition into one history per
 * customer.
 */
@NullMarked
package io.domicile.core.state;

import org.jspecify.annotations.NullMarked;
