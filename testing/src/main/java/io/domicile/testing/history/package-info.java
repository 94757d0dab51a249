/** Client histories: their model, their JSON Lines format, and the checks that judge them from outside. */
@NullMarked
package io.domicile.testing.history;

import org.jspecify.annotations.NullMarked;
