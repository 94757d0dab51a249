/** Owns the self-checking demonstration on a temporary local cluster. */
@NullMarked
package io.domicile.cli.demo;

import org.jspecify.annotations.NullMarked;
