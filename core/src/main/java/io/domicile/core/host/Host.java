package io.domicile.core.host;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.wire.Signed;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.WorkQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The devices of one shard.
 *
 * @param random seeded differently on every start
 */
public record Host(
        Clock clock,
        RandomGenerator random,
        Network network,
        WriteAheadLog log,
        RecordStore store,
        Signer signer,
        WorkQueue signingQueue) {
    /** Signs in the background, since one signature takes as long as a hundred requests. */
    public void signBody(ByteString body, Consumer<Signed> onSigned) {
        signingQueue.submit(() -> signer.sign(body), onSigned);
    }
}
