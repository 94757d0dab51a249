/** Assembles the {@code domicile} command from the subpackages and maps failures to exit codes. */
@NullMarked
package io.domicile.cli;

import org.jspecify.annotations.NullMarked;
