/** Owns the commands that read and write customers and records. */
@NullMarked
package io.domicile.cli.data;

import org.jspecify.annotations.NullMarked;
