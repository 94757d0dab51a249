package io.domicile.core.runtime;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Signer;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.storage.disk.WorkQueue;
import java.util.function.Consumer;

/** Signs off the shard's thread, since one signature takes as long as a hundred requests. */
public final class BackgroundSigner {
    private final Signer signer;
    private final WorkQueue signingQueue;

    public BackgroundSigner(Signer signer, WorkQueue signingQueue) {
        this.signer = signer;
        this.signingQueue = signingQueue;
    }

    /**
     * Unless it returns {@code VALID}, it signs nothing and never calls {@code onSigned}.
     *
     * @param datedAtMillis the time that {@code body} states, which a verifier compares with the certificate
     */
    public CertificateState signBody(ByteString body, long datedAtMillis, Consumer<Signed> onSigned) {
        CertificateState state = signer.getCertificateState(datedAtMillis);
        if (state == CertificateState.CERTIFICATE_STATE_VALID) {
            signingQueue.submit(() -> signer.sign(body), onSigned);
        }
        return state;
    }
}
