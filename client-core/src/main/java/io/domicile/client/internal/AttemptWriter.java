package io.domicile.client.internal;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.RequestFrame;

/** Encodes a {@link RequestFrame} in a buffer that all links of a core share. It keeps no contents after a send. */
final class AttemptWriter {
    private final ProtoWriter frame = new ProtoWriter();
    private final ProtoWriter attemptFields = new ProtoWriter();

    /** Appends the current attempt of {@code call}. */
    void addAttempt(Call call) {
        call.writeAttemptFields(attemptFields);
        frame.writeLengthPrefix(RequestFrame.REQUESTS_FIELD_NUMBER, call.getRequestBytes() + attemptFields.getLength());
        frame.writeRawBytes(call.getEncodedRequest());
        frame.writeRawBytes(attemptFields.getSlice());
        attemptFields.clear();
    }

    /** Sends the added attempts. A frame without any is a ping. */
    void sendFrame(ClientNetwork network, ShardAddress address) {
        try {
            network.sendFrame(address, frame.getSlice());
        } finally {
            frame.clear();
        }
    }
}
