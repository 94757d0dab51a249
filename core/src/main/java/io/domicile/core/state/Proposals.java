package io.domicile.core.state;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A leader's changes that are not applied yet, and the state of their customers as if they were. The changes themselves
 * are only in the group's log.
 */
public final class Proposals {
    /** One change that awaits its commit. */
    public static final class Proposal {
        private final long index;
        private final long digestHigh;
        private final long digestLow;
        private final boolean changesPlacement;
        private final Completion completion;
        private @Nullable List<Completion> laterCompletions;

        /** The preceding proposal with the same {@link #digestLow}. It may be complete. */
        private @Nullable Proposal previous;

        private @Nullable Confirmation confirmation;
        private boolean hasIndexedKeys;

        /** The earliest deadline of the records on which the change depends, or 0. */
        private long readDeadlineMillis;

        /** The log index of the customer's last proposal with an offset, or 0. */
        private long offsetIndex;

        /** The number of the customer's proposals from {@link #offsetIndex} up to this one. */
        private int countSinceOffset;

        Proposal(long index, ChangeView change, Completion completion) {
            this.index = index;
            this.completion = completion;
            digestHigh = change.getDigestHigh();
            digestLow = change.getDigestLow();
            changesPlacement = change.getHeader().hasPlacement();
        }

        public void addCompletion(Completion later) {
            if (laterCompletions == null) {
                laterCompletions = new ArrayList<>();
            }
            laterCompletions.add(later);
        }

        private void complete(boolean committed) {
            previous = null;
            completion.complete(committed);
            if (laterCompletions != null) {
                laterCompletions.forEach(later -> later.complete(committed));
            }
        }
    }

    /**
     * The commit of a proposal that was made after this object was last handed out. A quorum has accepted that proposal in the
     * leader's term, so no other leader was elected before it was made.
     */
    public static final class Confirmation {
        private boolean isCommitted;

        public boolean isCommitted() {
            return isCommitted;
        }
    }

    private final LongFunction<ChangeView> changeReader;
    private final Consumer<Confirmation> confirmationListener;
    private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
    private final Long2ObjectOpenHashMap<Proposal> lastByDigestLow = new Long2ObjectOpenHashMap<>();

    /** The highest pending index for each result of {@link #hashKey}. A proposal enters it when a lookup needs it. */
    private final Long2LongOpenHashMap indexesByKeyHash = new Long2LongOpenHashMap();

    /** The pending proposals that have a read deadline, earliest first. */
    private final NavigableSet<Proposal> byReadDeadline = new TreeSet<>(
            Comparator.<Proposal>comparingLong(each -> each.readDeadlineMillis).thenComparingLong(each -> each.index));

    private final SequenceOffsets sequenceOffsets = new SequenceOffsets();

    private @Nullable Confirmation nextConfirmation;
    private long completedIndex;
    private int placementChangeCount;

    /**
     * Creates an empty list.
     *
     * @param changeReader views the change at a log index, until its next call
     * @param confirmationListener receives each confirmation once it is committed, or never will be
     */
    public Proposals(LongFunction<ChangeView> changeReader, Consumer<Confirmation> confirmationListener) {
        this.changeReader = changeReader;
        this.confirmationListener = confirmationListener;
    }

    public SequenceOffsets getSequenceOffsets() {
        return sequenceOffsets;
    }

    public int getSize() {
        return queue.size();
    }

    /** Returns the confirmation by the next proposal. It fails if all present proposals complete before that is made. */
    public Confirmation requestConfirmation() {
        if (nextConfirmation == null) {
            nextConfirmation = new Confirmation();
        }
        return nextConfirmation;
    }

    public boolean startsAt(long index) {
        return !queue.isEmpty() && queue.peek().index == index;
    }

    /** Nothing is evaluated for a customer until such a change is applied, so it is the customer's last proposal. */
    public boolean hasPlacementChange(long digestHigh, long digestLow) {
        Proposal last = placementChangeCount == 0 ? null : findLast(digestHigh, digestLow);
        return last != null && last.changesPlacement;
    }

    /** Returns whether the next write after {@code last} must wait for the commit of its customer's version offset. */
    public boolean isAtVersionLimit(@Nullable Proposal last) {
        return last != null
                && last.offsetIndex > completedIndex
                && last.countSinceOffset >= SequenceOffsets.VERSIONS_PER_TERM;
    }

    @Nullable
    public Proposal findLast(long digestHigh, long digestLow) {
        return skipOtherCustomers(lastByDigestLow.get(digestLow), digestHigh);
    }

    /** Returns the header in the change of {@code proposal}. It is valid until the next call. */
    public HeaderView readHeader(Proposal proposal) {
        return changeReader.apply(proposal.index).getHeader();
    }

    /** Returns the newest pending mutation of {@code key}, given the customer's last proposal. It is valid until the next call. */
    @Nullable
    public RecordView findMutation(Proposal last, Slice key) {
        for (Proposal each = last; each != null && !each.hasIndexedKeys; each = findPrevious(each)) {
            addKeys(each);
        }
        long index = indexesByKeyHash.get(hashKey(last, key));
        if (index <= completedIndex) {
            return null;
        }
        RecordView mutation = searchChange(index, last, key);
        // Another key has the same hash.
        for (Proposal each = last; mutation == null && each != null; each = findPrevious(each)) {
            mutation = searchChange(each.index, last, key);
        }
        return mutation;
    }

    /** Visits the mutations of the customer's {@code last} proposal, and of its earlier ones. */
    public void visitMutations(@Nullable Proposal last, Consumer<RecordView> visitor) {
        for (Proposal proposal = last; proposal != null; proposal = findPrevious(proposal)) {
            ChangeView change = changeReader.apply(proposal.index);
            for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
                visitor.accept(each);
            }
        }
    }

    public void add(long index, ChangeView change, Completion completion) {
        Proposal proposal = new Proposal(index, change, completion);
        proposal.previous = lastByDigestLow.put(proposal.digestLow, proposal);
        Proposal previous = findPrevious(proposal);
        if (change.getSequenceOffset() > 0) {
            proposal.offsetIndex = index;
            proposal.countSinceOffset = 1;
        } else if (previous != null && previous.offsetIndex > completedIndex) {
            proposal.offsetIndex = previous.offsetIndex;
            proposal.countSinceOffset = previous.countSinceOffset + 1;
        }
        proposal.confirmation = nextConfirmation;
        nextConfirmation = null;
        queue.add(proposal);
        placementChangeCount += proposal.changesPlacement ? 1 : 0;
    }

    /** Sets the read deadline of the proposal that was just added. */
    public void setLastReadDeadline(long deadlineMillis) {
        Proposal last = queue.getLast();
        last.readDeadlineMillis = deadlineMillis;
        byReadDeadline.add(last);
    }

    /** Returns whether a proposal of the customer has a read deadline up to {@code wallMillis}. */
    public boolean hasPassedReadDeadline(long digestHigh, long digestLow, long wallMillis) {
        for (Proposal each : byReadDeadline) {
            if (each.readDeadlineMillis > wallMillis) {
                return false;
            } else if (each.digestHigh == digestHigh && each.digestLow == digestLow) {
                return true;
            }
        }
        return false;
    }

    /** Completes the proposal at {@code index}, if there is one. Its entry has just been applied. */
    public void complete(long index) {
        if (!startsAt(index)) {
            return;
        }
        Proposal proposal = queue.remove();
        completedIndex = index;
        placementChangeCount -= proposal.changesPlacement ? 1 : 0;
        lastByDigestLow.remove(proposal.digestLow, proposal);
        if (proposal.hasIndexedKeys) {
            ChangeView change = changeReader.apply(index);
            for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
                indexesByKeyHash.remove(hashKey(proposal, each.getKey()), index);
            }
        }
        completeProposal(proposal, true);
    }

    public void abandonAll() {
        lastByDigestLow.clear();
        indexesByKeyHash.clear();
        placementChangeCount = 0;
        while (!queue.isEmpty()) {
            completeProposal(queue.remove(), false);
        }
    }

    /** The proposal has left the queue. */
    private void completeProposal(Proposal proposal, boolean committed) {
        if (proposal.readDeadlineMillis != 0) {
            byReadDeadline.remove(proposal);
        }
        if (proposal.confirmation != null) {
            proposal.confirmation.isCommitted = committed;
            confirmationListener.accept(proposal.confirmation);
        }
        if (nextConfirmation != null && queue.isEmpty()) {
            confirmationListener.accept(nextConfirmation);
            nextConfirmation = null;
        }
        proposal.complete(committed);
    }

    private static long hashKey(Proposal customer, Slice key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.getArray(), key.getOffset(), key.getLength());
        return customer.digestLow ^ checksum.getValue();
    }

    private @Nullable Proposal findPrevious(Proposal proposal) {
        return skipOtherCustomers(proposal.previous, proposal.digestHigh);
    }

    private @Nullable Proposal skipOtherCustomers(@Nullable Proposal first, long digestHigh) {
        for (Proposal each = first; each != null && each.index > completedIndex; each = each.previous) {
            if (each.digestHigh == digestHigh) {
                return each;
            }
        }
        return null;
    }

    private void addKeys(Proposal proposal) {
        proposal.hasIndexedKeys = true;
        ChangeView change = changeReader.apply(proposal.index);
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            long hash = hashKey(proposal, each.getKey());
            indexesByKeyHash.put(hash, Math.max(proposal.index, indexesByKeyHash.get(hash)));
        }
    }

    private @Nullable RecordView searchChange(long index, Proposal customer, Slice key) {
        ChangeView change = changeReader.apply(index);
        if (change.getDigestHigh() == customer.digestHigh && change.getDigestLow() == customer.digestLow) {
            for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
                if (each.getKey().hasSameBytes(key)) {
                    return each;
                }
            }
        }
        return null;
    }
}
