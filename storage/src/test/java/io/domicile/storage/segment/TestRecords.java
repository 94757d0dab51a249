package io.domicile.storage.segment;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/** Builders for the arguments of a store. */
final class TestRecords {
    private TestRecords() {}

    /** Spreads consecutive indexes over the digest range. */
    static Digest createDigest(long index) {
        return new Digest(index * 0x9E3779B97F4A7C15L, index);
    }

    static CustomerHeader createHeader(long sequence, int generation) {
        return CustomerHeader.newBuilder()
                .setSequence(sequence)
                .setWatermarkMillis(sequence)
                .setGeneration(generation)
                .build();
    }

    static StoredRecord createRecord(String key, String value) {
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8(value))
                .setVersion(1)
                .build();
    }

    static StoredRecord createDeletion(String key) {
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setDeleted(true)
                .build();
    }

    static List<StoredRecord> readRecords(RecordStore store, Digest digest) {
        List<StoredRecord> records = new ArrayList<>();
        store.scanRecords(digest, ByteString.EMPTY, null, false, records::add);
        return records;
    }
}
