/** The {@code backup} commands. */
@NullMarked
package io.domicile.cli.backup;

import org.jspecify.annotations.NullMarked;
