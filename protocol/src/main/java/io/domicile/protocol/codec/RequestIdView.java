package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.wire.RequestId;

/** The {@link RequestId} of a {@link RequestView}. */
public final class RequestIdView {
    private long clientId;
    private long counter;
    private long createdAtMillis;
    private int slot;

    public long getClientId() {
        return clientId;
    }

    public long getCounter() {
        return counter;
    }

    public long getCreatedAtMillis() {
        return createdAtMillis;
    }

    public int getSlot() {
        return slot;
    }

    void clear() {
        clientId = 0;
        counter = 0;
        createdAtMillis = 0;
        slot = 0;
    }

    void mergeFields(ProtoReader reader) {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (RequestId.CLIENT_ID_FIELD_NUMBER << 3) | FIXED64 -> clientId = reader.readFixed64();
                case (RequestId.COUNTER_FIELD_NUMBER << 3) | VARINT -> counter = reader.readVarint();
                case (RequestId.CREATED_AT_MILLIS_FIELD_NUMBER << 3) | VARINT -> createdAtMillis = reader.readVarint();
                case (RequestId.SLOT_FIELD_NUMBER << 3) | VARINT -> slot = (int) reader.readVarint();
                default -> reader.skipField(tag);
            }
        }
    }
}
