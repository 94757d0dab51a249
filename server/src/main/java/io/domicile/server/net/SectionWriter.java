package io.domicile.server.net;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.transport.Connection;
import io.domicile.transport.Sections;
import org.jspecify.annotations.Nullable;

/** Collects the small responses of a {@link ClientSession} whose last requests came over a shared connection. */
final class SectionWriter {
    private final Connection ownConnection;
    private final SectionRing<SharedConnection> outbound;
    private final long header;
    private final ProtoWriter frame = new ProtoWriter();
    private @Nullable SharedClientConnection target;

    SectionWriter(Connection ownConnection, SectionRing<SharedConnection> outbound, int shardIndex) {
        this.ownConnection = ownConnection;
        this.outbound = outbound;
        header = Sections.encodeHeader(shardIndex, ownConnection.getNumber());
    }

    void setTarget(@Nullable SharedClientConnection newTarget) {
        target = newTarget;
    }

    /** Returns false if the session's own connection must carry {@code response}. */
    boolean tryAddResponse(Slice response) {
        if (target == null || response.getLength() > Sections.MAX_CLIENT_BODY_BYTES) {
            return false;
        }
        if (frame.getLength() + response.getLength() > Sections.MAX_CLIENT_BODY_BYTES) {
            flush();
        }
        if (!target.isWritable() || !ownConnection.isWritable()) {
            return false;
        }
        frame.writeLengthPrefix(ResponseFrame.RESPONSES_FIELD_NUMBER, response.getLength());
        frame.writeRawBytes(response);
        return true;
    }

    /** Passes the responses to the I/O thread, or if that is not possible queues them in the session's own connection. */
    void flush() {
        if (frame.getLength() > 0) {
            if (target == null || !outbound.tryAddSection(target, header, frame.getSlice())) {
                ownConnection.send(frame.getSlice());
            }
            frame.clear();
        }
    }
}
