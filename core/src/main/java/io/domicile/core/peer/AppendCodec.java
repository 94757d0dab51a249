package io.domicile.core.peer;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;

/** Encodes and decodes the fields of appends and their replies from and into reused builders, without allocation. */
final class AppendCodec {
    static final int NO_ENTRY = -1;
    static final int ENTRY_TAG = (Append.ENTRIES_FIELD_NUMBER << 3) | LENGTH_DELIMITED;

    private AppendCodec() {}

    /** Writes every field except the entries. */
    static void writeHeader(Append.Builder header, ProtoWriter writer) {
        writer.writeVarint(Append.TERM_FIELD_NUMBER, header.getTerm());
        writer.writeVarint(Append.PREVIOUS_INDEX_FIELD_NUMBER, header.getPreviousIndex());
        writer.writeVarint(Append.PREVIOUS_TERM_FIELD_NUMBER, header.getPreviousTerm());
        writer.writeVarint(Append.COMMIT_INDEX_FIELD_NUMBER, header.getCommitIndex());
        writer.writeVarint(Append.LAST_INDEX_FIELD_NUMBER, header.getLastIndex());
        writer.writeBool(Append.TRUNCATED_FIELD_NUMBER, header.getTruncated());
    }

    /** Reads the fields up to the next entry, and skips that. Returns the offset of its tag, or {@link #NO_ENTRY}. */
    static int readHeaderFields(ProtoReader reader, Append.Builder header) {
        while (reader.hasRemaining()) {
            int tagOffset = reader.getPosition();
            int tag = reader.readTag();
            switch (tag) {
                case (Append.TERM_FIELD_NUMBER << 3) | VARINT -> header.setTerm(reader.readVarint());
                case (Append.PREVIOUS_INDEX_FIELD_NUMBER << 3) | VARINT -> header.setPreviousIndex(reader.readVarint());
                case (Append.PREVIOUS_TERM_FIELD_NUMBER << 3) | VARINT -> header.setPreviousTerm(reader.readVarint());
                case (Append.COMMIT_INDEX_FIELD_NUMBER << 3) | VARINT -> header.setCommitIndex(reader.readVarint());
                case (Append.LAST_INDEX_FIELD_NUMBER << 3) | VARINT -> header.setLastIndex(reader.readVarint());
                case (Append.TRUNCATED_FIELD_NUMBER << 3) | VARINT -> header.setTruncated(reader.readBool());
                case ENTRY_TAG -> {
                    reader.exitMessage(reader.enterMessage());
                    return tagOffset;
                }
                default -> reader.skipField(tag);
            }
        }
        return NO_ENTRY;
    }

    static void writeReply(AppendReply.Builder reply, ProtoWriter writer) {
        writer.writeVarint(AppendReply.TERM_FIELD_NUMBER, reply.getTerm());
        writer.writeBool(AppendReply.ACCEPTED_FIELD_NUMBER, reply.getAccepted());
        writer.writeVarint(AppendReply.INDEX_FIELD_NUMBER, reply.getIndex());
        writer.writeVarint(AppendReply.HINT_INDEX_FIELD_NUMBER, reply.getHintIndex());
        writer.writeBool(AppendReply.RECOVERING_FIELD_NUMBER, reply.getRecovering());
        writer.writeBool(AppendReply.MERGING_FIELD_NUMBER, reply.getMerging());
    }

    static void readReply(ProtoReader reader, AppendReply.Builder reply) {
        reply.clear();
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (AppendReply.TERM_FIELD_NUMBER << 3) | VARINT -> reply.setTerm(reader.readVarint());
                case (AppendReply.ACCEPTED_FIELD_NUMBER << 3) | VARINT -> reply.setAccepted(reader.readBool());
                case (AppendReply.INDEX_FIELD_NUMBER << 3) | VARINT -> reply.setIndex(reader.readVarint());
                case (AppendReply.HINT_INDEX_FIELD_NUMBER << 3) | VARINT -> reply.setHintIndex(reader.readVarint());
                case (AppendReply.RECOVERING_FIELD_NUMBER << 3) | VARINT -> reply.setRecovering(reader.readBool());
                case (AppendReply.MERGING_FIELD_NUMBER << 3) | VARINT -> reply.setMerging(reader.readBool());
                default -> reader.skipField(tag);
            }
        }
    }
}
