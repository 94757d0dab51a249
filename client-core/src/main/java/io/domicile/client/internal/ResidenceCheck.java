package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * A call that is never sent. It completes once a replica has confirmed that its customer exists and resides here. A filter
 * cannot, because it also confirms unused ids. The response has only the highest incarnation that the core has seen.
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
