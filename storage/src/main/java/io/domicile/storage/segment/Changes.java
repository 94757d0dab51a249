package io.domicile.storage.segment;

import io.domicile.protocol.wire.CustomerHeader;
import org.jspecify.annotations.Nullable;

/** A layer of one customer's state that no descriptor covers yet: applied mutations, or an import. */
final class Changes {
    final Customer customer;
    final int generation;
    /** This layer hides all older ones. */
    final boolean cleared;

    /** The customer's header when a step took these changes. Null before that, and for a removal. */
    @Nullable
    CustomerHeader header;

    /** {@link Customer#damaged} when a step took these changes. */
    boolean damaged;

    Memtable memtable;

    /** The part of an import that the running step writes out. It is older than {@link #memtable}. */
    @Nullable
    Memtable spillingMemtable;

    /** The parts of an import that have been written out. They pin their segments. */
    long[] spilledExtents = Runs.EMPTY;

    /** The greatest key of the newest spilled run, which a spill of greater keys extends. */
    byte @Nullable [] lastSpilledKey;

    boolean spillQueued;
    boolean installed;
    boolean abandoned;

    Changes(Customer customer, int generation, boolean cleared, Memtable memtable) {
        this.memtable = memtable;
        this.customer = customer;
        this.generation = generation;
        this.cleared = cleared;
    }

    @Nullable
    EncodedRecord findRecord(ExtentReader reader, byte[] key) {
        EncodedRecord record = memtable.findRecord(key);
        if (record == null && spillingMemtable != null) {
            record = spillingMemtable.findRecord(key);
        }
        return record != null ? record : reader.findRecord(spilledExtents, 0, spilledExtents.length, key);
    }

    void addSourcesTo(MergingCursor cursor) {
        cursor.addMemtable(memtable);
        if (spillingMemtable != null) {
            cursor.addMemtable(spillingMemtable);
        }
        cursor.addRuns(spilledExtents, 0, spilledExtents.length);
    }
}
