package io.domicile.core.runtime;

import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoreCommit;
import io.domicile.storage.RecordStore;

/**
 * Ties the record store to the write-ahead log. The log names a commit of the store before it drops the entries that the
 * commit has saved, so a start recognizes a store that is older than its log.
 */
public final class StoreCommits {
    /**
     * Each start skips this many commit numbers. The log does not name the commits of purges, and files with such a commit
     * must not pass for newer ones if they return after a start without them.
     */
    private static final long SKIPPED_COMMIT_COUNT = 1L << 32;

    private final RecordStore store;
    private final Durability durability;
    private StoreCommit lastCommit = StoreCommit.getDefaultInstance();
    private boolean coversLogStart;

    public StoreCommits(RecordStore store, Durability durability) {
        this.store = store;
        this.durability = durability;
    }

    public void restoreCommit(StoreCommit commit) {
        lastCommit = commit;
    }

    /** Marks the store as damaged if it lacks the last commit of a log that starts at {@code firstPosition}. */
    public void finishReplay(long firstPosition) {
        long highestCommitNumber =
                Math.max(lastCommit.getHighestCommitNumber(), store.getCommitNumber()) + SKIPPED_COMMIT_COUNT;
        store.requireCommitNumber(lastCommit.getCommitNumber(), highestCommitNumber);
        coversLogStart = lastCommit.getLogPosition() >= firstPosition;
        lastCommit = lastCommit.toBuilder()
                .setHighestCommitNumber(highestCommitNumber)
                .setLogPosition(firstPosition)
                .build();
    }

    /**
     * Returns whether replay found the commit that allowed the log's last truncation. A log of an older format has none,
     * and a copy of the files can have taken the log's manifest after its segments.
     */
    public boolean coversLogStart() {
        return coversLogStart;
    }

    /** Appends the store's durable commit number. */
    public void persistCommit() {
        lastCommit = lastCommit.toBuilder()
                .setCommitNumber(store.getCommitNumber())
                .setHighestCommitNumber(Math.max(lastCommit.getHighestCommitNumber(), store.getCommitNumber()))
                .build();
        durability.append(LogRecord.newBuilder().setStoreCommit(lastCommit).build());
    }

    /** Follows a checkpoint that leaves the log as it is. */
    public void recordCheckpoint() {
        if (store.getCommitNumber() != lastCommit.getCommitNumber()) {
            persistCommit();
        }
    }

    /** Follows a checkpoint, and precedes the truncation of the log at {@code logPosition}. */
    public void recordTruncation(long logPosition) {
        lastCommit = lastCommit.toBuilder().setLogPosition(logPosition).build();
        persistCommit();
    }
}
