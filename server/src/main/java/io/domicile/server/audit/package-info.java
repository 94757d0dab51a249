/** The durable record of who ordered each move, abort, erasure and disk attestation. It holds no contents. */
@NullMarked
package io.domicile.server.audit;

import org.jspecify.annotations.NullMarked;
