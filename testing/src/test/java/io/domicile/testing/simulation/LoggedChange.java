package io.domicile.testing.simulation;

import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoredRecord;
import java.util.List;
import java.util.Optional;

/** A customer's change in the log of the group {@code home}. */
record LoggedChange(Digest digest, int home, Change change) {
    /** The fields that a change has in common with the header that it leaves in a store. They tell two branches apart. */
    record Id(long sequence, long version, long clockReading, long latestRequestMillis) {
        Id(CustomerHeader header) {
            this(header.getSequence(), header.getVersion(), header.getClockReading(), header.getLatestRequestMillis());
        }
    }

    /** Returns the default instance for a record without an entry. */
    static Entry parseEntry(LogRecord record) {
        return record.hasEntry()
                ? EntryRecordView.copyEntry(record).parseMessage(Entry.parser())
                : Entry.getDefaultInstance();
    }

    /** Returns no change for the catalog, or for a record without one. */
    static Optional<LoggedChange> parseRecord(LogRecord record) {
        return findChange(record, parseEntry(record));
    }

    /** Like {@link #parseRecord}, for a {@code record} whose {@code entry} is already parsed. */
    static Optional<LoggedChange> findChange(LogRecord record, Entry entry) {
        Digest digest =
                new Digest(entry.getChange().getDigestHigh(), entry.getChange().getDigestLow());
        return entry.hasChange() && !digest.isCatalog()
                ? Optional.of(new LoggedChange(digest, record.getHome(), entry.getChange()))
                : Optional.empty();
    }

    Id getId() {
        return new Id(change.getHeader());
    }

    List<StoredRecord> listUserMutations() {
        return change.getMutationsList().stream()
                .filter(mutation -> !mutation.getKey().startsWith(SystemKeys.FIRST))
                .toList();
    }
}
