package io.domicile.core.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.domicile.core.runtime.Durability;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.HardState;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Trust;
import io.domicile.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The state of one group that survives a restart. Every change is appended to the write-ahead log. */
public final class PersistentState {
    static final int NO_VOTE = 0;

    /** After a truncation, entries are replayed before the record that gives their base's term. */
    private static final long UNKNOWN_TERM = -1;

    /** Two tags and two lengths. */
    private static final int MAX_PREFIX_BYTES = 12;

    private final Durability durability;
    private final int partition;
    private final int replicaId;
    private final int home;
    private final RaftLog log = new RaftLog();
    private final HolderSet holders = new HolderSet();
    private long term;
    private int votedReplicaId = NO_VOTE;
    private Trust trust = Trust.TRUST_FULL;

    PersistentState(Durability durability, int partition, int replicaId, int home) {
        this.replicaId = replicaId;
        this.durability = durability;
        this.partition = partition;
        this.home = home;
    }

    public RaftLog getLog() {
        return log;
    }

    public HolderSet getHolders() {
        return holders;
    }

    /** Returns the membership in force, which is the last one in the log even if it is not committed. */
    public Membership getMembership() {
        return log.getMembership(log.getLastIndex());
    }

    public long getTerm() {
        return term;
    }

    int getVotedReplicaId() {
        return votedReplicaId;
    }

    Trust getTrust() {
        return trust;
    }

    void setTermAndVote(long newTerm, int candidateId) {
        term = newTerm;
        votedReplicaId = candidateId;
        persistHardState();
    }

    void setTrust(Trust newTrust) {
        trust = newTrust;
        persistHardState();
    }

    /** Writes {@code entry} at {@code index}, replacing the entries from there on. */
    void writeEntry(long index, LogEntry entry) {
        log.truncateFrom(index);
        log.append(entry);
        persistEntry(index);
    }

    /** Returns the base that the log can have once the store has saved the entries up to {@code index}. */
    public LogBase describeBase(long index) {
        return LogBase.newBuilder()
                .setIndex(index)
                .setTerm(log.getTerm(index))
                .setMembership(log.getMembership(index))
                .addAllHolders(holders.getHolders())
                .build();
    }

    /** Appends everything that a restart needs besides {@code base}, so that older records can be truncated. */
    public void rewriteAfter(LogBase base) {
        persistHardState();
        for (long index = base.getIndex() + 1; index <= log.getLastIndex(); index++) {
            persistEntry(index);
        }
    }

    public void persistBase(LogBase base) {
        durability.append(createRecord().setBase(base).build());
    }

    /** Replaces the log by one that starts after {@code base}. */
    void resetLog(LogBase base) {
        base.getHoldersList().forEach(holders::merge);
        log.reset(base.getIndex(), base.getTerm(), base.getMembership());
        persistBase(base.toBuilder().setReset(true).build());
    }

    /** Returns false if replay ended before it reached the base of the entries, which only damage causes. */
    boolean hasBase() {
        return log.getTerm(log.getBaseIndex()) != UNKNOWN_TERM;
    }

    public void replay(LogRecord record) throws InvalidProtocolBufferException {
        switch (record.getBodyCase()) {
            case HARD_STATE -> {
                HardState state = record.getHardState();
                term = state.getTerm();
                votedReplicaId = state.getVotedReplicaId();
                trust = state.getTrust();
            }
            case ENTRY ->
                replayEntry(
                        record.getEntry().getIndex(),
                        LogEntry.decode(record.getEntry().getEntry()));
            case BASE -> replayBase(record.getBase());
            default -> throw new IllegalStateException("unknown log record type " + record.getBodyCase());
        }
    }

    private void replayEntry(long index, LogEntry entry) {
        if (index <= log.getBaseIndex() || log.contains(index, entry.getTerm())) {
            return;
        }
        if (index > log.getLastIndex() + 1) {
            log.reset(index - 1, UNKNOWN_TERM, Membership.getDefaultInstance());
        }
        // A whole log of decoded entries would take several times its size in memory.
        entry.takeDecoded();
        log.truncateFrom(index);
        log.append(entry);
    }

    private void replayBase(LogBase base) {
        base.getHoldersList().forEach(holders::merge);
        if (base.getReset()) {
            log.reset(base.getIndex(), base.getTerm(), base.getMembership());
        } else if (base.getIndex() == log.getBaseIndex()) {
            log.setBaseState(base.getTerm(), base.getMembership());
        } else if (log.contains(base.getIndex(), base.getTerm())) {
            log.compactThrough(base.getIndex());
            log.setBaseState(base.getTerm(), base.getMembership());
        } else if (base.getIndex() > log.getBaseIndex()) {
            log.reset(base.getIndex(), base.getTerm(), base.getMembership());
        }
    }

    void persistHardState() {
        HardState.Builder state = HardState.newBuilder()
                .setTerm(term)
                .setVotedReplicaId(votedReplicaId)
                .setTrust(trust);
        durability.append(createRecord().setHardState(state).build());
    }

    /** An entry with contents is written scrubbed, followed by an erasable field that overrides it with the whole entry. */
    private void persistEntry(long index) {
        LogEntry entry = log.get(index);
        Digest owner = entry.getContentOwner();
        ByteString permanentBytes =
                owner == null ? entry.getEncoded() : entry.removeContents().toByteString();
        LogRecord record = createRecord()
                .setEntry(IndexedEntry.newBuilder().setIndex(index).setEntry(permanentBytes))
                .build();
        if (owner == null) {
            durability.append(record);
        } else {
            durability.append(
                    record,
                    new WriteAheadLog.Contents(owner, entry.getGeneration(), encodeOverride(entry.getEncoded())));
        }
    }

    /** Encodes a {@link LogRecord} that has only {@code entry.entry}, without copying {@code encodedEntry}. */
    private static ByteString encodeOverride(ByteString encodedEntry) {
        byte[] prefix = new byte[MAX_PREFIX_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(prefix);
        try {
            output.writeTag(LogRecord.ENTRY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(CodedOutputStream.computeBytesSize(IndexedEntry.ENTRY_FIELD_NUMBER, encodedEntry));
            output.writeTag(IndexedEntry.ENTRY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(encodedEntry.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(prefix, 0, output.getTotalBytesWritten()).concat(encodedEntry);
    }

    private LogRecord.Builder createRecord() {
        return LogRecord.newBuilder()
                .setPartition(partition)
                .setReplicaId(replicaId)
                .setHome(home);
    }
}
