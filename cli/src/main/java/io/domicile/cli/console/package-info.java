/** Owns the standard streams of a command: text and JSON results, progress and errors. */
@NullMarked
package io.domicile.cli.console;

import org.jspecify.annotations.NullMarked;
