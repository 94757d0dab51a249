/** An example application that transfers money between two customers through an outbox. */
@NullMarked
package io.domicile.examples.transfer;

import org.jspecify.annotations.NullMarked;
