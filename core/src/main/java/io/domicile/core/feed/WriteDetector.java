package io.domicile.core.feed;

import io.domicile.core.runtime.Floors;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.JournalRecord;
import io.domicile.storage.RecordStore;

/** Tells from a customer's journal whether a higher version stands for a write. An aborted part raises the version too. */
public final class WriteDetector {
    /** Each takes one lookup. */
    private static final int MAX_ENTRY_COUNT = 1_000;

    private final JournalReader journal;

    public WriteDetector(RecordStore store) {
        journal = new JournalReader(store);
    }

    /** Returns false if the changes from {@code version} up to the applied {@code header} are known to include no write. */
    public boolean mayHaveWriteAfter(Digest digest, CustomerHeader header, long version) {
        if (version < 0 || version > header.getVersion() || Floors.spansRecovery(version, header.getVersion())) {
            return true;
        }
        long time = header.getCommitTime();
        long earliestVersion = header.getVersion();
        for (int entryCount = 0; earliestVersion > version && entryCount < MAX_ENTRY_COUNT; entryCount++) {
            JournalReader.Entry entry = journal.findEntry(digest, time - 1);
            if (entry == null || entry.time() != time || isWrite(entry.record())) {
                return true;
            }
            time = entry.record().getPreviousTime();
            earliestVersion = entry.getPreviousVersion();
        }
        return earliestVersion > version;
    }

    /** A declined write stores its result, but keeps the version. So does a part that only reads and has no idempotency key. */
    private static boolean isWrite(JournalRecord record) {
        return record.getKind() != JournalKind.JOURNAL_KIND_CHANGE
                || record.getMutationsCount() > 0
                || (record.getVersionIncrease() > 0 && (record.getSystemKeysCount() > 0 || record.hasCommittedPart()));
    }
}
