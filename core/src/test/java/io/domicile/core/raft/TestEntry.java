package io.domicile.core.raft;

import io.domicile.protocol.wire.Membership;

/** An entry whose payload is a word. All entries have the same size. */
record TestEntry(long term, String payload, Membership membership) implements LogEntry {
    static final int SIZE_BYTES = 10;

    /** The payload of the entries that Raft itself proposes. */
    static final String CONTROL_PAYLOAD = "-";

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public int getSizeBytes() {
        return SIZE_BYTES;
    }

    @Override
    public boolean hasContents() {
        return !payload.equals(CONTROL_PAYLOAD);
    }

    @Override
    public String toString() {
        return term + ":" + payload;
    }
}
