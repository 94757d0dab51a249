/** Turns connection options into clients, and chooses the jurisdiction of a request. */
@NullMarked
package io.domicile.cli.connection;

import org.jspecify.annotations.NullMarked;
