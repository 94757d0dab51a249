package io.domicile.core;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.core.peer.PeerMessageView;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerFrameOrBuilder;
import io.domicile.protocol.wire.PeerMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.stream.Stream;

/**
 * Reads one peer frame at a time, in two passes. The first checks the whole frame, before any of it takes effect. The
 * second yields its messages. Appends and their replies are read in place, and all other messages as objects. The
 * first messages and entries of a frame keep their views, so only the rest of a large frame is decoded twice.
 */
final class PeerFrameReader {
    private static final int MESSAGE_TAG = (PeerFrame.MESSAGES_FIELD_NUMBER << 3) | LENGTH_DELIMITED;

    private static final int KEPT_VIEW_COUNT = 64;

    private final FrameValidator validator;
    private final ProtoReader reader = new ProtoReader();
    private final Slice field = new Slice();
    private final PeerFrame.Builder envelope = PeerFrame.newBuilder();
    private final MutationCursor mutations = new MutationCursor();

    // The last element serves all indexes from KEPT_VIEW_COUNT on.
    private final PeerMessageView[] messageViews =
            Stream.generate(PeerMessageView::new).limit(KEPT_VIEW_COUNT + 1).toArray(PeerMessageView[]::new);
    private final PartitionEntry[] entryViews =
            Stream.generate(PartitionEntry::new).limit(KEPT_VIEW_COUNT + 1).toArray(PartitionEntry[]::new);

    private final Iterator<PartitionEntry> entries = new EntryIterator();
    private final ArrayDeque<PeerMessage> parsedMessages = new ArrayDeque<>();
    private final LongList changedCustomers = new LongArrayList();
    private PeerMessage parsedMessage = PeerMessage.getDefaultInstance();

    private PeerMessageView message = messageViews[0];
    private int messageCount;
    private int entryCount;

    // The position of the second pass, counted from the start of the frame.
    private int nextMessageIndex;
    private int nextEntryIndex;
    private int endEntryIndex;

    PeerFrameReader(FrameValidator validator) {

        this.validator = validator;
    }

    /** Checks {@code encoded}, or throws {@link MalformedFrameException}. In both cases {@link #closeFrame} must follow. */
    void openFrame(int fromNodeId, Slice encoded) {
        try {
            reader.wrap(encoded);
            while (reader.hasRemaining()) {
                readField(fromNodeId, reader.readTag());
            }
            reader.wrap(encoded);
        } catch (MalformedMessageException e) {
            throw new MalformedFrameException(
                    "undecodable peer frame from node id " + fromNodeId + ": " + e.getMessage());
        }
    }

    /** Drops every reference to the frame. */
    void closeFrame() {
        reader.clear();
        field.clear();
        envelope.clear();
        mutations.clear();
        for (int index = 0; index < Math.min(messageCount, messageViews.length); index++) {
            messageViews[index].clear();
        }
        for (int index = 0; index < Math.min(entryCount, entryViews.length); index++) {
            entryViews[index].clear();
        }
        messageCount = 0;
        entryCount = 0;
        nextMessageIndex = 0;
        endEntryIndex = 0;
        parsedMessages.clear();
        changedCustomers.clear();
        parsedMessage = PeerMessage.getDefaultInstance();
    }

    /** Returns the frame without its messages. */
    PeerFrameOrBuilder getEnvelope() {
        return envelope;
    }

    /** Returns the high halves of the digests whose changes the frame appends. */
    LongList getChangedCustomers() {
        return changedCustomers;
    }

    /** Advances {@link #getMessage} to the next message, or returns false after the last. */
    boolean tryReadMessage() {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == MESSAGE_TAG) {
                reader.readBytes(field);
                message = messageViews[Math.min(nextMessageIndex, KEPT_VIEW_COUNT)];
                if (nextMessageIndex++ < KEPT_VIEW_COUNT) {
                    message.rewindEntries();
                } else {
                    message.wrap(field);
                }
                nextEntryIndex = endEntryIndex;
                endEntryIndex += message.getEntryCount();
                parsedMessage = message.isAppendOrReply() ? PeerMessage.getDefaultInstance() : parsedMessages.remove();
                return true;
            }
            reader.skipField(tag);
        }
        return false;
    }

    PeerMessageView getMessage() {
        return message;
    }

    /** Returns the current message, or an empty one if that is an append or a reply to one. */
    PeerMessage getParsedMessage() {
        return parsedMessage;
    }

    /** Returns the remaining entries of the current append. Each is valid until the next is requested. */
    Iterator<PartitionEntry> getEntries() {
        return entries;
    }

    private void readField(int fromNodeId, int tag) {
        switch (tag) {
            case MESSAGE_TAG -> checkMessage(fromNodeId);
            case (PeerFrame.SESSION_FIELD_NUMBER << 3) | FIXED64 -> envelope.setSession(reader.readFixed64());
            case (PeerFrame.PEER_SESSION_FIELD_NUMBER << 3) | FIXED64 -> envelope.setPeerSession(reader.readFixed64());
            case (PeerFrame.DURABLE_POSITION_FIELD_NUMBER << 3) | VARINT ->
                envelope.setDurablePosition(reader.readVarint());
            case (PeerFrame.INCARNATION_FIELD_NUMBER << 3) | VARINT ->
                envelope.setIncarnation((int) reader.readVarint());
            case (PeerFrame.HEARTBEAT_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
                envelope.setHeartbeat(reader.readBytes(field).parseMessage(Heartbeat.parser()));
            case (PeerFrame.HEARTBEAT_REPLY_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
                envelope.setHeartbeatReply(reader.readBytes(field).parseMessage(HeartbeatReply.parser()));
            default -> reader.skipField(tag);
        }
    }

    private void checkMessage(int fromNodeId) {
        message = messageViews[Math.min(messageCount++, KEPT_VIEW_COUNT)];
        message.wrap(reader.readBytes(field));
        boolean isValid = validator.hasValidAddress(message);
        if (!message.isAppendOrReply()) {
            parsedMessages.add(field.parseMessage(PeerMessage.parser()));
            isValid = isValid && validator.hasValidBody(parsedMessages.getLast());
        }
        if (!isValid) {
            throw new MalformedFrameException("invalid " + message.getBodyCase() + " message for partition "
                    + message.getPartition() + " from node id " + fromNodeId);
        }

        while (message.hasNextEntry()) {
            PartitionEntry entry = entryViews[Math.min(entryCount++, KEPT_VIEW_COUNT)];
            if (entry.wrap(message.readNextEntry(field)).hasChange()) {
                mutations.validateMutations(entry.getChange().getEncodedMutations());
                changedCustomers.add(entry.getChange().getDigestHigh());
            }
        }
    }

    private final class EntryIterator implements Iterator<PartitionEntry> {
        @Override
        public boolean hasNext() {
            return message.hasNextEntry();
        }

        @Override
        public PartitionEntry next() {
            message.readNextEntry(field);
            return nextEntryIndex < KEPT_VIEW_COUNT
                    ? entryViews[nextEntryIndex++]
                    : entryViews[KEPT_VIEW_COUNT].wrap(field);
        }
    }
}
