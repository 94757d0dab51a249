/** Turns a topology into node directories and credentials, and runs one node. */
@NullMarked
package io.domicile.cli.deploy;

import org.jspecify.annotations.NullMarked;
