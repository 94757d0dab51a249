package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An entry whose payload is a word. It is encoded as an index into a table, so that all entries have the same size. */
record TestEntry(long term, String payload, Membership membership) implements LogEntry {
    static final int SIZE_BYTES = 10;

    /** The payload of the entries that Raft itself proposes. */
    static final String CONTROL_PAYLOAD = "-";

    private static final CopyOnWriteArrayList<TestEntry> ENCODED_ENTRIES = new CopyOnWriteArrayList<>();

    static TestEntry decodeEntry(Slice encoded) {
        return ENCODED_ENTRIES.get(ByteBuffer.wrap(encoded.toByteArray()).getInt() - 1);
    }

    static TestEntry readEntry(EntryReader entries, long index) {
        return decodeEntry(entries.readEntry(index, new Slice()));
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public List<Holder> getHolders() {
        return List.of();
    }

    @Override
    public long getOwnerKey() {
        return payload.hashCode();
    }

    @Override
    public int getSizeBytes() {
        return SIZE_BYTES;
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
        ENCODED_ENTRIES.addIfAbsent(this);
        ByteBuffer.wrap(target).putInt(targetOffset, ENCODED_ENTRIES.indexOf(this) + 1);
    }

    @Override
    public boolean isRefusable() {
        return !payload.equals(CONTROL_PAYLOAD);
    }

    @Override
    public String toString() {
        return term + ":" + payload;
    }
}
