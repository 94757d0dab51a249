package io.domicile.core.peer;

import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.PeerFrame;

/**
 * The encoded messages to one peer that wait for the write-ahead log, each preceded by the position that it waits for.
 * They all belong to one local session, and are dropped when that ends.
 */
final class DeferredMessages {
    private final ProtoWriter queue = new ProtoWriter();
    private final ProtoReader reader = new ProtoReader();
    private final Slice message = new Slice();
    private long localSessionId;

    /** Returns the writer to which the caller adds one message, as a field of a {@link PeerFrame}. */
    ProtoWriter reserveMessage(long currentSessionId, long position) {
        followSession(currentSessionId);
        queue.writeOptionalVarint(PeerFrame.DURABLE_POSITION_FIELD_NUMBER, position);
        return queue;
    }

    boolean isEmpty() {
        return queue.getLength() == 0;
    }

    /** Moves the messages that wait for at most {@code durablePosition} to {@code outbox}, or returns false. */
    boolean releaseMessages(long currentSessionId, long durablePosition, Outbox outbox) {
        followSession(currentSessionId);
        int releasedBytes = 0;
        reader.wrap(queue.getSlice());
        while (reader.hasRemaining()) {
            reader.readTag();
            if (reader.readVarint() > durablePosition) {
                break;
            }
            reader.readTag();
            reader.readBytes(message);
            outbox.reserveMessage(message.getLength()).writeOptionalBytes(PeerFrame.MESSAGES_FIELD_NUMBER, message);
            releasedBytes = reader.getPosition();
        }
        queue.removePrefix(releasedBytes);
        return releasedBytes > 0;
    }

    void discardMessages() {
        queue.clear();
    }

    private void followSession(long currentSessionId) {
        if (currentSessionId != localSessionId) {
            localSessionId = currentSessionId;
            discardMessages();
        }
    }
}
