/** Serves the web console on loopback, for a browser without a client certificate. */
@NullMarked
package io.domicile.cli.viewer;

import org.jspecify.annotations.NullMarked;
