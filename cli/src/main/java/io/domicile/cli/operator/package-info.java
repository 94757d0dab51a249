/** Owns the commands that inspect and operate a running cluster. */
@NullMarked
package io.domicile.cli.operator;

import org.jspecify.annotations.NullMarked;
