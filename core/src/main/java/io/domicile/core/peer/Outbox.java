package io.domicile.core.peer;

import io.domicile.core.host.Network;
import io.domicile.core.host.Network.Lane;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerMessage;
import java.util.function.Consumer;

/** The next frame of one lane to one peer. Messages are encoded straight into it. */
final class Outbox {
    /** A receiver decodes frames of up to 64 KiB in a reused array. */
    private static final int MAX_FRAME_BYTES = 63 << 10;

    private static final int MIN_FRAME_BYTES = 16 << 10;

    private final Counters counters;
    private final Network network;
    private final int frameBytes;
    private final int nodeId;
    private final Lane lane;
    private final Consumer<ProtoWriter> envelopeWriter;
    private final ProtoWriter frame = new ProtoWriter();

    /** {@code envelopeWriter} adds the fields of a {@link PeerFrame} that name the sessions. */
    Outbox(
            ShardSettings settings,
            Counters counters,
            Network network,
            int nodeId,
            Lane lane,
            Consumer<ProtoWriter> envelopeWriter) {
        // The receiver handles a frame in one step.
        frameBytes = Math.clamp(settings.chunkBytes(), MIN_FRAME_BYTES, MAX_FRAME_BYTES);
        this.counters = counters;
        this.network = network;
        this.nodeId = nodeId;
        this.lane = lane;
        this.envelopeWriter = envelopeWriter;
    }

    /** Returns the frame, to which the caller adds a message of about {@code sizeBytes}. A full one is sent first. */
    ProtoWriter reserveMessage(int sizeBytes) {
        if (frame.getLength() + sizeBytes > frameBytes) {
            flush();
        }
        counters.count(Counter.PEER_MESSAGES_SENT);
        return frame;
    }

    void addMessage(PeerMessage message) {
        reserveMessage(message.getSerializedSize()).writeMessage(PeerFrame.MESSAGES_FIELD_NUMBER, message);
    }

    /** Sends the frame at once, with {@code fields} added. */
    void sendFields(PeerFrame fields) {
        frame.writeFields(fields);
        flush();
    }

    void flush() {
        if (frame.getLength() > 0) {
            envelopeWriter.accept(frame);
            counters.count(Counter.PEER_FRAMES_SENT);
            network.sendPeerFrame(nodeId, lane, frame.getSlice());
            frame.clear();
        }
    }

    void discardMessages() {
        frame.clear();
    }
}
