package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * A call that is never sent. It completes as soon as its customer's residence is confirmed, which usually needs no probe.
 * The response then has only the highest incarnation that the core has seen.
 */
final class ResidenceCheck extends StepCall {
    IntSupplier incarnationSource = () -> 0;

    ResidenceCheck(Digest digest, ByteString issuer, long firstStartNanos, BiConsumer<Call, ResponseView> listener) {
        super(firstStartNanos, listener);
        setTransaction(new Slice(), digest, issuer, /* isQuorumRead= */ false, /* isWrite= */ false);
    }

    ResponseView createConfirmation() {
        return ResponseView.ofIncarnation(incarnationSource.getAsInt());
    }
}
