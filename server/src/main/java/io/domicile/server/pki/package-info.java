/** Certificate authorities, signatures and the offline verification of erasure receipts. */
@NullMarked
package io.domicile.server.pki;

import org.jspecify.annotations.NullMarked;
