package io.domicile.core.peer;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import com.google.protobuf.WireFormat;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendOrBuilder;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.AppendReplyOrBuilder;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.PeerMessage.BodyCase;

/** A reusable view of an encoded {@link PeerMessage}: its address, and its body if that is an append or a reply to one. */
public final class PeerMessageView {
    private final ProtoReader reader = new ProtoReader();
    private final Slice body = new Slice();
    private final Append.Builder appendHeader = Append.newBuilder();
    private final AppendReply.Builder appendReply = AppendReply.newBuilder();
    private BodyCase bodyCase = BodyCase.BODY_NOT_SET;
    private int partition;
    private int home;
    private int fromReplicaId;
    private int toReplicaId;
    private int entryCount;
    private int remainingEntryCount;

    /** Throws {@link MalformedMessageException} if {@code encoded} is malformed or has several bodies. */
    public void wrap(Slice encoded) {
        bodyCase = BodyCase.BODY_NOT_SET;
        partition = 0;
        home = 0;
        fromReplicaId = 0;
        toReplicaId = 0;
        entryCount = 0;
        remainingEntryCount = 0;
        reader.wrap(encoded);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (PeerMessage.PARTITION_FIELD_NUMBER << 3) | VARINT -> partition = (int) reader.readVarint();
                case (PeerMessage.HOME_FIELD_NUMBER << 3) | VARINT -> home = (int) reader.readVarint();
                case (PeerMessage.FROM_REPLICA_ID_FIELD_NUMBER << 3) | VARINT ->
                    fromReplicaId = (int) reader.readVarint();
                case (PeerMessage.TO_REPLICA_ID_FIELD_NUMBER << 3) | VARINT -> toReplicaId = (int) reader.readVarint();
                default -> readBodyField(tag);
            }
        }
        if (bodyCase == BodyCase.APPEND) {
            readAppend();
        } else if (bodyCase == BodyCase.APPEND_REPLY) {
            AppendCodec.readReply(reader.wrap(body), appendReply);
        }
    }

    /** Drops the references to the viewed array. */
    public void clear() {
        reader.clear();
        body.clear();
    }

    public int getPartition() {
        return partition;
    }

    public int getHome() {
        return home;
    }

    public int getFromReplicaId() {
        return fromReplicaId;
    }

    public int getToReplicaId() {
        return toReplicaId;
    }

    public BodyCase getBodyCase() {
        return bodyCase;
    }

    /** Returns whether the view has decoded the body. */
    public boolean isAppendOrReply() {
        return bodyCase == BodyCase.APPEND || bodyCase == BodyCase.APPEND_REPLY;
    }

    /** Returns the append without its entries. */
    public AppendOrBuilder getAppendHeader() {
        return appendHeader;
    }

    public AppendReplyOrBuilder getAppendReply() {
        return appendReply;
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Makes {@link #readNextEntry} start with the first entry. */
    public void rewindEntries() {
        remainingEntryCount = entryCount;
        reader.wrap(body);
    }

    public boolean hasNextEntry() {
        return remainingEntryCount > 0;
    }

    /** Points {@code target} at the append's next entry, and returns it. */
    public Slice readNextEntry(Slice target) {
        for (int tag = reader.readTag(); tag != AppendCodec.ENTRY_TAG; tag = reader.readTag()) {
            reader.skipField(tag);
        }
        remainingEntryCount--;
        return reader.readBytes(target);
    }

    /** Reads the header, and restricts {@link #body} to the bytes from the first entry on. */
    private void readAppend() {
        int firstOffset = AppendCodec.readHeaderFields(reader.wrap(body), appendHeader.clear());
        if (firstOffset != AppendCodec.NO_ENTRY) {
            do {
                entryCount++;
            } while (AppendCodec.readHeaderFields(reader, appendHeader) != AppendCodec.NO_ENTRY);
            body.wrap(body.getArray(), firstOffset, body.getEndOffset() - firstOffset);
            rewindEntries();
        }
    }

    private void readBodyField(int tag) {
        BodyCase fieldCase = BodyCase.forNumber(WireFormat.getTagFieldNumber(tag));
        if (fieldCase == null || WireFormat.getTagWireType(tag) != LENGTH_DELIMITED) {
            reader.skipField(tag);
        } else if (bodyCase == BodyCase.BODY_NOT_SET) {
            bodyCase = fieldCase;
            reader.readBytes(body);
        } else {
            throw new MalformedMessageException("a peer message has the bodies " + bodyCase + " and " + fieldCase);
        }
    }
}
