/** Evaluation of client requests at the leader that owns the customer. */
@NullMarked
package io.domicile.core.request;

import org.jspecify.annotations.NullMarked;
