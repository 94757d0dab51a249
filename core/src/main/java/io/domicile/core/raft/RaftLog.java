package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;

import io.domicile.protocol.wire.Membership;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The entries of one group that are in memory, in a ring: those after {@link #getBaseIndex}. Committed ones never change. */
public final class RaftLog {
    private static final int INITIAL_CAPACITY = 16;

    private final GroupIdentity identity;
    private @Nullable LogEntry[] entries = new LogEntry[INITIAL_CAPACITY];

    /** For each entry, the total size of all entries up to and including it. */
    private long[] endOffsets = new long[INITIAL_CAPACITY];

    /** The memberships by the index from which they hold; the first is at or below the base. */
    private final TreeMap<Long, Membership> memberships = new TreeMap<>();

    private long baseIndex;
    private long baseTerm;
    private long baseOffset;
    private long lastIndex;
    private long commitIndex;

    RaftLog(GroupIdentity identity) {
        this.identity = identity;
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    void setCommitIndex(long index) {
        checkInvariant(index >= commitIndex, identity, "commit index %d decreases to %d", commitIndex, index);
        checkInvariant(index <= lastIndex, identity, "commit index %d is above last index %d", index, lastIndex);
        commitIndex = index;
    }

    long getLastTerm() {
        return getTerm(lastIndex);
    }

    /** Returns the term at an index from the base to the last. */
    public long getTerm(long index) {
        return index == baseIndex ? baseTerm : get(index).getTerm();
    }

    /** Returns the membership in force at {@code index}; one without voters if this replica does not know it. */
    Membership getMembership(long index) {
        Map.Entry<Long, Membership> entry = memberships.floorEntry(index);
        return entry == null ? Membership.getDefaultInstance() : entry.getValue();
    }

    Membership getLastMembership() {
        return getMembership(lastIndex);
    }

    /** Returns whether the committed or the last membership has the flag {@code reconciling}. */
    boolean isReconciling() {
        return getMembership(commitIndex).getReconciling()
                || getLastMembership().getReconciling();
    }

    public boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    public LogEntry get(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException("index " + index + " is outside (" + baseIndex + ", " + lastIndex + "]");
        }
        return Objects.requireNonNull(entries[getRingIndex(index)]);
    }

    /** Returns the size of the retained entries after {@code afterIndex}, up to {@code throughIndex}. */
    public long countBytes(long afterIndex, long throughIndex) {
        return getEndOffset(throughIndex) - getEndOffset(afterIndex);
    }

    void append(LogEntry entry) {
        if (lastIndex - baseIndex == entries.length) {
            grow();
        }
        long endOffset = getEndOffset(lastIndex) + entry.getSizeBytes();
        int ringIndex = getRingIndex(++lastIndex);
        entries[ringIndex] = entry;
        endOffsets[ringIndex] = endOffset;
        if (entry.getMembership() != null) {
            memberships.put(lastIndex, entry.getMembership());
        }
    }

    /** Removes the entries from {@code index} on. */
    void truncateFrom(long index) {
        checkInvariant(
                index > commitIndex, identity, "truncation from index %d reaches commit index %d", index, commitIndex);
        for (; lastIndex >= index; lastIndex--) {
            entries[getRingIndex(lastIndex)] = null;
            memberships.remove(lastIndex);
        }
    }

    /** Removes the entries up to {@code index}, which becomes the base. */
    void compactThrough(long index) {
        if (index > baseIndex) {
            Membership membership = getMembership(index);
            memberships.headMap(index).clear();
            memberships.put(index, membership);
            baseTerm = getTerm(index);
            baseOffset = getEndOffset(index);
            while (baseIndex < index) {
                entries[getRingIndex(++baseIndex)] = null;
            }
        }
    }

    void reset(long index, long term, Membership membership) {
        checkInvariant(
                index >= commitIndex, identity, "new base index %d is below commit index %d", index, commitIndex);
        Arrays.fill(entries, null);
        memberships.clear();
        baseIndex = index;
        lastIndex = index;
        setBaseState(term, membership);
    }

    /** Sets the term and the membership at the base index. */
    void setBaseState(long term, Membership membership) {
        baseTerm = term;
        memberships.put(baseIndex, membership);
    }

    /** Replaces each entry by the result of {@code filter}, which keeps its term and membership. */
    public void filterEntries(UnaryOperator<LogEntry> filter) {
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            LogEntry entry = get(index);
            LogEntry filtered = filter.apply(entry);
            if (!filtered.equals(entry)) {
                checkInvariant(
                        filtered.getTerm() == entry.getTerm(),
                        identity,
                        "a filter changes term %d to %d",
                        entry.getTerm(),
                        filtered.getTerm());
                entries[getRingIndex(index)] = filtered;
            }
        }
    }

    private long getEndOffset(long index) {
        return index <= baseIndex ? baseOffset : endOffsets[getRingIndex(index)];
    }

    private int getRingIndex(long index) {
        return (int) (index & (entries.length - 1));
    }

    private void grow() {
        @Nullable LogEntry[] grownEntries = new LogEntry[entries.length * 2];
        long[] grownOffsets = new long[grownEntries.length];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            int ringIndex = (int) (index & (grownEntries.length - 1));
            grownEntries[ringIndex] = entries[getRingIndex(index)];
            grownOffsets[ringIndex] = endOffsets[getRingIndex(index)];
        }
        entries = grownEntries;
        endOffsets = grownOffsets;
    }
}
