package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.TermEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The entries of one group that are in memory: those after {@link #getBaseIndex}. Committed ones are never replaced. */
final class RaftLog implements EntryRange {
    private final GroupIdentity identity;
    private final EntryRing entries = new EntryRing();
    private final HolderSet holders = new HolderSet();
    private final TermHistory termHistory = new TermHistory();

    /** The memberships by the index from which they hold; the first is at or below the base. */
    private final TreeMap<Long, Membership> memberships = new TreeMap<>();

    private final TreeMap<Long, List<Holder>> uncommittedHolders = new TreeMap<>();
    private Membership lastMembership = Membership.getDefaultInstance();
    private long baseTerm;
    private long commitIndex;

    /** Up to this index, the storage may lack entries, or have two versions of one. */
    private long discontinuityIndex;

    RaftLog(GroupIdentity identity) {
        this.identity = identity;
    }

    long getBaseIndex() {
        return entries.getBaseIndex();
    }

    @Override
    public long getLastIndex() {
        return entries.getLastIndex();
    }

    long getCommitIndex() {
        return commitIndex;
    }

    void setCommitIndex(long index) {
        checkInvariant(index >= commitIndex, identity, "commit index %d decreases to %d", commitIndex, index);
        checkInvariant(
                index <= getLastIndex(), identity, "commit index %d is above last index %d", index, getLastIndex());
        commitIndex = index;
        while (!uncommittedHolders.isEmpty() && uncommittedHolders.firstKey() <= index) {
            uncommittedHolders.pollFirstEntry().getValue().forEach(holders::merge);
        }
    }

    Stream<Holder> streamUncommittedHolders() {
        return uncommittedHolders.values().stream().flatMap(List::stream);
    }

    /** Returns the holders of the base and of the committed entries. */
    HolderSet getHolders() {
        return holders;
    }

    long getLastTerm() {
        return getTerm(getLastIndex());
    }

    /** Returns the term at an index from the base to the last. */
    long getTerm(long index) {
        return index == getBaseIndex() ? baseTerm : entries.getTerm(index);
    }

    /** Returns the membership in force at {@code index}; one without voters if this replica does not know it. */
    Membership getMembership(long index) {
        Map.Entry<Long, Membership> entry = memberships.floorEntry(index);
        return entry == null ? Membership.getDefaultInstance() : entry.getValue();
    }

    Membership getLastMembership() {
        return lastMembership;
    }

    /** Returns whether the committed or the last membership has the flag {@code reconciling}. */
    boolean isReconciling() {
        return lastMembership.getReconciling()
                || (!memberships.isEmpty()
                        && memberships.lastKey() > commitIndex
                        && getMembership(commitIndex).getReconciling());
    }

    boolean contains(long index, long term) {
        return index >= getBaseIndex() && index <= getLastIndex() && getTerm(index) == term;
    }

    @Override
    public Slice readEntry(long index, Slice target) {
        return entries.readEntry(index, target);
    }

    /** Returns the size of the retained entries after {@code afterIndex}, up to {@code throughIndex}. */
    @Override
    public long countBytes(long afterIndex, long throughIndex) {
        return entries.getEndOffset(throughIndex) - entries.getEndOffset(afterIndex);
    }

    long getAppendedBytes() {
        return entries.getEndOffset(getLastIndex());
    }

    /** Returns the lowest index from {@code fromIndex} on that is at most {@code maxBytes} before {@code throughIndex}. */
    long findFirstIndexWithin(long fromIndex, long throughIndex, long maxBytes) {
        return countBytes(fromIndex, throughIndex) <= maxBytes
                ? fromIndex
                : findFirstIndex(fromIndex, throughIndex, index -> countBytes(index, throughIndex) <= maxBytes);
    }

    void append(LogEntry entry) {
        entries.appendEntry(entry);
        Membership membership = entry.getMembership();
        if (membership != null) {
            memberships.put(getLastIndex(), membership);
            lastMembership = membership;
        }
        if (!entry.getHolders().isEmpty()) {
            uncommittedHolders.put(getLastIndex(), entry.getHolders());
        }
    }

    /** Removes the entries from {@code index} on. */
    void truncateFrom(long index) {
        checkInvariant(
                index > commitIndex, identity, "truncation from index %d reaches commit index %d", index, commitIndex);
        if (index <= getLastIndex()) {
            entries.removeFrom(index);
            memberships.tailMap(index).clear();
            uncommittedHolders.tailMap(index).clear();
            lastMembership = getMembership(getLastIndex());
        }
    }

    /** Removes the entries up to {@code index}, which is at least the base and becomes the base. */
    void compactThrough(long index) {
        if (memberships.size() > 1) {
            Membership membership = getMembership(index);
            memberships.headMap(index).clear();
            memberships.put(index, membership);
        }
        if (!uncommittedHolders.isEmpty()) {
            uncommittedHolders.headMap(index, true).clear();
        }
        if (getTerm(index) != baseTerm) {
            forEachTermEnd(index, termHistory::addTermEnd);
        }
        baseTerm = getTerm(index);
        entries.removeThrough(index);
    }

    void reset(long index, long term, Membership membership) {
        checkInvariant(
                index >= commitIndex, identity, "new base index %d is below commit index %d", index, commitIndex);
        entries.resetBase(index);
        markDiscontinuity(index);
        termHistory.removeBefore(Long.MAX_VALUE);
        memberships.clear();
        uncommittedHolders.clear();
        setBaseState(term, membership);
    }

    /** Sets the term and the membership at the base index. */
    void setBaseState(long term, Membership membership) {
        baseTerm = term;
        memberships.put(getBaseIndex(), membership);
        lastMembership = getMembership(getLastIndex());
    }

    void markDiscontinuity(long index) {
        discontinuityIndex = Math.max(discontinuityIndex, index);
    }

    /** Returns the lowest index after which the index and term of a stored entry identify it as one of this log. */
    long getMinRereadIndex() {
        return Math.max(discontinuityIndex, termHistory.getFirstKnownIndex());
    }

    TermHistory getTermHistory() {
        return termHistory;
    }

    /** Lists the known ends of the terms before that of {@code index}. */
    List<TermEnd> listTermEnds(long index) {
        List<TermEnd> termEnds = new ArrayList<>(termHistory.listTermEnds());
        forEachTermEnd(index, termEnds::add);
        return termEnds;
    }

    /** Returns the highest index of this log that is committed according to a peer's {@code base}, or the commit index. */
    long findCommittedIndex(LogBase base) {
        long index = Math.min(getLastIndex(), base.getIndex());
        if (index > commitIndex) {
            Map<Long, Long> endIndexesByTerm = new HashMap<>(Map.of(base.getTerm(), base.getIndex()));
            base.getTermEndsList().forEach(end -> endIndexesByTerm.put(end.getTerm(), end.getIndex()));
            // A committed entry follows all that the leader of its term wrote before it.
            while (index > commitIndex && index > endIndexesByTerm.getOrDefault(getTerm(index), 0L)) {
                long term = getTerm(index);
                index = Math.max(endIndexesByTerm.getOrDefault(term, 0L), findLastIndex(term - 1));
            }
        }
        return Math.max(index, commitIndex);
    }

    private void forEachTermEnd(long endIndex, Consumer<TermEnd> visitor) {
        long endTerm = getTerm(endIndex);
        long term = baseTerm;
        while (term < endTerm) {
            long index = findLastIndex(term);
            if (term > 0) {
                visitor.accept(
                        TermEnd.newBuilder().setTerm(term).setIndex(index).build());
            }
            term = getTerm(index + 1);
        }
    }

    /** Returns the last index whose term is at most {@code maxTerm}, or else the base index. */
    private long findLastIndex(long maxTerm) {
        return findFirstIndex(getBaseIndex() + 1, getLastIndex() + 1, index -> getTerm(index) > maxTerm) - 1;
    }

    /** Returns the lowest index from {@code fromIndex} on that meets a monotonic condition, or else {@code toIndex}. */
    private static long findFirstIndex(long fromIndex, long toIndex, LongPredicate condition) {
        long low = fromIndex;
        long high = toIndex;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    long getOwnerKey(long index) {
        return entries.getOwnerKey(index);
    }

    /** Visits the index of each entry whose {@link LogEntry#getOwnerKey} was {@code ownerKey}. */
    void forEachIndex(long ownerKey, LongConsumer visitor) {
        entries.forEachIndex(ownerKey, visitor);
    }

    boolean hasEntryAfter(long afterIndex, long ownerKey) {
        return entries.hasEntryAfter(afterIndex, ownerKey);
    }

    /** Overwrites the entry at {@code index} with the result of {@link StateMachine#filterEntry}. */
    void replaceFiltered(long index, LogEntry filtered) {
        long term = getTerm(index);
        checkInvariant(
                filtered.getTerm() == term, identity, "a filter changes term %d to %d", term, filtered.getTerm());
        entries.replaceEntry(index, filtered);
    }
}
