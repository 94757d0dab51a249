package io.domicile.core.host;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.WorkQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The devices of one shard.
 *
 * @param random seeded differently on every start
 * @param volume the file system of {@code log} and {@code store}
 */
public record Host(
        Clock clock,
        RandomGenerator random,
        Network network,
        WriteAheadLog log,
        RecordStore store,
        Volume volume,
        Signer signer,
        WorkQueue signingQueue) {
    /**
     * Signs in the background, since one signature takes as long as a hundred requests. Unless it returns {@code
     * VALID}, it signs nothing and never calls {@code onSigned}.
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
