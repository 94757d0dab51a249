/** Certificate authorities, signatures, and erasure receipts: their offline verification, and their JSON within a move. */
@NullMarked
package io.domicile.server.pki;

import org.jspecify.annotations.NullMarked;
