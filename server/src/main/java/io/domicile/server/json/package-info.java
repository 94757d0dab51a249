/** Strict JSON mapping, and the JSON shapes that the HTTP API and the command line share. */
@NullMarked
package io.domicile.server.json;

import org.jspecify.annotations.NullMarked;
