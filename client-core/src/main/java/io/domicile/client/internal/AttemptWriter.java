package io.domicile.client.internal;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.RequestFrame;
import java.util.concurrent.TimeUnit;

/** Encodes a {@link RequestFrame} in a buffer that all links of a core share. It keeps no contents after a send. */
final class AttemptWriter {
    enum Delivery {
        DIRECT,
        UPLOAD,
        SHARED
    }

    private final ProtoWriter frame = new ProtoWriter();

    private final long originNanos;

    /** Creates a writer whose times are positive from {@code nowNanos} on. */
    AttemptWriter(long nowNanos) {
        originNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(1);
    }

    /** Appends the current attempt of {@code call}. */
    void addAttempt(Call call) {
        int attemptOffset = frame.beginMessage(RequestFrame.REQUESTS_FIELD_NUMBER);
        call.writeAttemptFields(frame, originNanos);
        frame.endMessage(attemptOffset, call.getRequestBytes());
        frame.writeRawBytes(call.getEncodedRequest());
    }

    /** Sends the added attempts. A frame without any is a ping. */
    void sendFrame(ClientNetwork network, ShardAddress address, Delivery delivery, long nowNanos) {
        if (frame.getLength() > 0) {
            frame.writeVarint(
                    RequestFrame.SENT_MILLIS_FIELD_NUMBER, TimeUnit.NANOSECONDS.toMillis(nowNanos - originNanos));
        }
        try {
            switch (delivery) {
                case DIRECT -> network.sendFrame(address, frame.getSlice());
                case UPLOAD -> network.startUpload(address, frame.getSlice());
                case SHARED -> network.sendSharedFrame(address, frame.getSlice());
            }
        } finally {
            frame.clear();
        }
    }
}
