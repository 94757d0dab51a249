package io.domicile.core.host;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;

/** Signs erasure statements and receipts with the node's key. Any thread may call it. */
public interface Signer {
    Signed sign(ByteString body);

    /** A body that is dated {@code wallMillis} can be verified only if this returns {@code VALID}. */
    CertificateState getCertificateState(long wallMillis);
}
