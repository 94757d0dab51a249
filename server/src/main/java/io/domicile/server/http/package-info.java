/** The HTTP API: a gateway that translates requests into calls of the Java client. */
@NullMarked
package io.domicile.server.http;

import org.jspecify.annotations.NullMarked;
