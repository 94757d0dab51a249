package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.WriteAheadLog;
import java.util.Map;

/** A log record with contents. */
record LoggedRecord(ByteString record, Digest owner, int generation, ByteString contents) {
    LoggedRecord(String record, Digest owner, int generation, String contents) {
        this(ByteString.copyFromUtf8(record), owner, generation, ByteString.copyFromUtf8(contents));
    }

    void appendTo(WriteAheadLog log) {
        int prefixBytes = contents.size() / 3;
        log.append(
                Slice.copyOf(record),
                owner.high(),
                owner.low(),
                generation,
                Slice.copyOf(contents.substring(0, prefixBytes)),
                Slice.copyOf(contents.substring(prefixBytes)));
    }

    /** Returns what replay yields after an erasure of {@code generations}. */
    ByteString getReplayedBytes(Map<Digest, Integer> generations) {
        return generation < generations.getOrDefault(owner, 0) ? record : record.concat(contents);
    }
}
