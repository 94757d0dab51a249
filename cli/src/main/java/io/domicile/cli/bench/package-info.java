/** Connects the load generator to a local cluster or to remote nodes. */
@NullMarked
package io.domicile.cli.bench;

import org.jspecify.annotations.NullMarked;
