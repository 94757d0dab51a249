package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Request;
import java.util.function.BiConsumer;

/** A call that is one of several consecutive steps, whose timeout counts from the start of the first. */
class StepCall extends Call {
    private final BiConsumer<Call, ResponseView> listener;
    private ByteString firstKey = ByteString.EMPTY;
    private long firstKeyExpiryNanos;

    /** {@code firstStartNanos} is a reading of the core's clock. */
    StepCall(long firstStartNanos, BiConsumer<Call, ResponseView> listener) {
        this.listener = listener;
        startNanos = firstStartNanos;
    }

    /** Adds another customer's {@code idempotencyKey} to the attempts before {@code expiryNanos}, when its residence is no longer confirmed. */
    final void attachFirstKey(ByteString idempotencyKey, long expiryNanos) {
        firstKey = idempotencyKey;
        firstKeyExpiryNanos = expiryNanos;
    }

    @Override
    final void writeAttemptFields(ProtoWriter writer, long originNanos) {
        super.writeAttemptFields(writer, originNanos);
        if (sentNanos - firstKeyExpiryNanos < 0) {
            writer.writeBytes(Request.FIRST_KEY_FIELD_NUMBER, firstKey);
        }
    }

    @Override
    protected final void complete(ResponseView response) {
        listener.accept(this, response);
    }
}
