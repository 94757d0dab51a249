/** Authenticated, framed connections between clients and shards: TLS, the handshake and delay emulation. */
@NullMarked
package io.domicile.transport;

import org.jspecify.annotations.NullMarked;
