package io.domicile.core.raft;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Membership;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The entries of one group that are in memory: those after {@link #getBaseIndex}, in a ring. */
public final class RaftLog {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable LogEntry[] entries = new LogEntry[INITIAL_CAPACITY];

    /** For each entry, the total size of all entries up to and including it. */
    private long[] endOffsets = new long[INITIAL_CAPACITY];

    /** The memberships by the index from which they hold; the first is at or below the base. */
    private final TreeMap<Long, Membership> memberships = new TreeMap<>();

    private long baseIndex;
    private long baseTerm;
    private long baseOffset;
    private long lastIndex;

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return lastIndex;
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

    /** Returns whether a membership in force at {@code index} or later has the flag {@code reconciling}. */
    boolean isReconciling(long index) {
        return getMembership(index).getReconciling() || getMembership(lastIndex).getReconciling();
    }

    public boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    public LogEntry get(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException("index " + index + " is outside (" + baseIndex + ", " + lastIndex + "]");
        }
        return Objects.requireNonNull(entries[getSlot(index)]);
    }

    /** Returns the size of the retained entries after {@code afterIndex}, up to {@code throughIndex}. */
    public long countBytes(long afterIndex, long throughIndex) {
        return getEndOffset(throughIndex) - getEndOffset(afterIndex);
    }

    void append(LogEntry entry) {
        if (lastIndex - baseIndex == entries.length) {
            grow();
        }
        long endOffset = getEndOffset(lastIndex) + entry.getEncoded().size();
        int slot = getSlot(++lastIndex);
        entries[slot] = entry;
        endOffsets[slot] = endOffset;
        if (entry.getMembership() != null) {
            memberships.put(lastIndex, entry.getMembership());
        }
    }

    /** Removes the entries from {@code index} on. */
    void truncateFrom(long index) {
        for (; lastIndex >= index; lastIndex--) {
            entries[getSlot(lastIndex)] = null;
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
                entries[getSlot(++baseIndex)] = null;
            }
        }
    }

    void reset(long index, long term, Membership membership) {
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

    /** Removes the contents of the customer's generations below {@code generation}; returns the entry count. */
    public int scrub(Digest digest, int generation) {
        int scrubbedCount = 0;
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            LogEntry entry = get(index);
            if (entry.getGeneration() < generation && digest.equals(entry.getContentOwner())) {
                entries[getSlot(index)] = entry.scrub();
                scrubbedCount++;
            }
        }
        return scrubbedCount;
    }

    /** Replaces each entry by the result of {@code filter}, which keeps its term. */
    void filterEntries(UnaryOperator<LogEntry> filter) {
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            entries[getSlot(index)] = filter.apply(get(index));
        }
    }

    private long getEndOffset(long index) {
        return index <= baseIndex ? baseOffset : endOffsets[getSlot(index)];
    }

    private int getSlot(long index) {
        return (int) (index & (entries.length - 1));
    }

    private void grow() {
        @Nullable LogEntry[] grownEntries = new LogEntry[entries.length * 2];
        long[] grownOffsets = new long[grownEntries.length];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            int slot = (int) (index & (grownEntries.length - 1));
            grownEntries[slot] = entries[getSlot(index)];
            grownOffsets[slot] = endOffsets[getSlot(index)];
        }
        entries = grownEntries;
        endOffsets = grownOffsets;
    }
}
