package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Signer;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Volume;

/** Real signatures would take most of a run's time. The certificate is the signer's name. */
final class SimulatedSigner implements Signer {
    static final Volume IN_PLACE_VOLUME = Volume.newBuilder()
            .setFileSystem("simulated")
            .setOverwritesInPlace(true)
            .build();

    CertificateState certificateState = CertificateState.CERTIFICATE_STATE_VALID;

    /** What the node's statements say about its volume, from its next start on. */
    Volume volume = IN_PLACE_VOLUME;

    private final String nodeName;

    SimulatedSigner(String nodeName) {
        this.nodeName = nodeName;
    }

    @Override
    public Signed sign(ByteString body) {
        return Signed.newBuilder()
                .setBody(body)
                .setCertificate(ByteString.copyFromUtf8(nodeName))
                .build();
    }

    @Override
    public CertificateState getCertificateState(long wallMillis) {
        return certificateState;
    }
}
