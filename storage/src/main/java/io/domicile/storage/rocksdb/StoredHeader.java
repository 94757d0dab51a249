package io.domicile.storage.rocksdb;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import org.jspecify.annotations.Nullable;

/** A customer's header, and the slot (0 or 1) that holds its records. */
record StoredHeader(CustomerHeader header, int slot) {
    static @Nullable StoredHeader readHeader(Database database, Digest digest) {
        byte[] value = database.getValue(Keys.encodeCustomerKey(Keys.HEADERS, digest));
        return value == null ? null : database.runOperation(_ -> decodeHeader(value));
    }

    static StoredHeader decodeHeader(byte[] value) throws InvalidProtocolBufferException {
        return new StoredHeader(CustomerHeader.parser().parseFrom(value, 1, value.length - 1), value[0]);
    }

    byte[] encodeHeader() {
        return ByteString.copyFrom(new byte[] {(byte) slot})
                .concat(header.toByteString())
                .toByteArray();
    }

    byte[] getRecordPrefix(Digest digest) {
        return Keys.encodeRecordPrefix(digest, header.getGeneration(), slot);
    }
}
