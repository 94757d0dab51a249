/** Owns bulk import and export in JSON Lines. */
@NullMarked
package io.domicile.cli.transfer;

import org.jspecify.annotations.NullMarked;
