package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Erases as many customers of a removed range as one round of memory holds. As a cursor it returns them, for the caller to flush.
 *
 * <p>Other jobs run between its steps. So the extents stay in {@link Customer#deadExtents} until they are zero: the cleaner
 * tracks them there when it reuses their file, and a purge of one of these customers need not wait for the round.
 */
final class RangeRound implements CustomerCursor {
    /** A step's cost is that of the pages which it writes and reads back. */
    private static final int PAGE_BYTES = 4 << 10;

    /** Each segment of a step costs a sync. */
    private static final int MAX_SEGMENTS_PER_STEP = 4;

    private static final LongComparator BY_OFFSET =
            (first, second) -> Integer.compare(Address.getOffset(first), Address.getOffset(second));

    private enum Phase {
        COLLECT,
        ERASE_DEAD,
        ERASE_STALE,
        FORGET
    }

    private final Storage storage;
    private final CustomerCursor customers;
    private final DigestSlices slices;

    /** By segment, not by slot: the cleaner may give a slot to another segment during the round. */
    private final Map<Segment, LongArrayList> deadExtents = new HashMap<>();

    private final Queue<Segment> unerasedSegments = new ArrayDeque<>();
    private final LongSet digestLows = new LongOpenHashSet();
    private final LongArrayList staleExtents = new LongArrayList();
    private Phase phase = Phase.COLLECT;

    /** The next slice, or the next extent of the first of {@link #unerasedSegments} or of {@link #staleExtents}. */
    private int nextIndex;

    RangeRound(Storage storage, CustomerCursor customers) {
        this.storage = storage;
        this.customers = customers;
        slices = new DigestSlices(storage);
    }

    @Override
    public boolean hasNext() {
        return !slices.isFull() && customers.hasNext();
    }

    @Override
    public @Nullable Customer loadNext() {
        Customer customer = customers.loadNext();
        if (customer != null) {
            slices.addCustomer(customer);
        }
        return customer;
    }

    /** Returns the next step after the customers have been flushed, or null at the end of the round. */
    Job.@Nullable Step planStep() {
        return switch (phase) {
            case COLLECT -> visitNextSlice(this::collectExtents) ? Job.Step.EMPTY : createStep(this::commitExtents);
            case ERASE_DEAD -> createStep(this::eraseNextDeadExtents);
            case ERASE_STALE -> createStep(this::eraseNextStaleExtents);
            case FORGET -> visitNextSlice(this::forgetExtents) ? Job.Step.EMPTY : null;
        };
    }

    private static Job.Step createStep(Runnable work) {
        return () -> {
            work.run();
            return () -> {};
        };
    }

    private boolean visitNextSlice(Consumer<Customer> visitor) {
        if (nextIndex == slices.getSliceCount()) {
            return false;
        }
        slices.visitSlice(nextIndex++, visitor);
        return true;
    }

    private void startPhase(Phase next) {
        phase = next;
        nextIndex = 0;
    }

    private void collectExtents(Customer customer) {
        for (long extent : customer.deadExtents) {
            Segment segment = storage.files().getSegment(Address.getSlot(extent));
            if (!deadExtents.containsKey(segment)) {
                unerasedSegments.add(segment);
            }
            deadExtents.computeIfAbsent(segment, _ -> new LongArrayList()).add(extent);
        }
    }

    /** An open could still need an extent that another job has retired since the last commit. */
    private void commitExtents() {
        storage.log().commit();
        deadExtents.values().forEach(extents -> extents.unstableSort(BY_OFFSET));
        slices.addDigestLows(digestLows);
        startPhase(Phase.ERASE_DEAD);
    }

    private void eraseNextDeadExtents() {
        if (unerasedSegments.isEmpty()) {
            // An extent whose file was reused before its turn is either overwritten or stale.
            storage.files().collectStaleExtents(digestLows, staleExtents);
            staleExtents.unstableSort(ExtentEraser.BY_POSITION);
            startPhase(Phase.ERASE_STALE);
            return;
        }
        LongArrayList batch = new LongArrayList();
        long remainingBytes = storage.settings().stepBytes();
        while (remainingBytes > 0 && !unerasedSegments.isEmpty()) {
            Segment segment = unerasedSegments.element();
            LongList extents = storage.files().holdsSegment(segment)
                    ? deadExtents.getOrDefault(segment, new LongArrayList())
                    : LongList.of();
            remainingBytes = takeExtents(extents, remainingBytes, batch);
            if (nextIndex >= extents.size()) {
                unerasedSegments.remove();
                nextIndex = 0;
            }
        }
        new ExtentEraser(storage, batch).eraseAllExtents();
    }

    private void eraseNextStaleExtents() {
        if (nextIndex == staleExtents.size()) {
            // An overwrite is an erasure only once it is durable.
            storage.log().commit();
            startPhase(Phase.FORGET);
            return;
        }
        LongArrayList batch = new LongArrayList();
        takeExtents(staleExtents, storage.settings().stepBytes(), batch);
        // New segments may have overwritten some since the previous step.
        LongArrayList remaining = new LongArrayList();
        storage.files().collectStaleExtents(digestLows, remaining);
        remaining.retainAll(new LongOpenHashSet(batch));
        new ExtentEraser(storage, remaining).eraseAllExtents();
    }

    /** Adds the sorted {@code extents} from {@link #nextIndex} on to {@code batch}, and returns what they leave of {@code budgetBytes}. */
    private long takeExtents(LongList extents, long budgetBytes, LongList batch) {
        long remainingBytes = budgetBytes;
        for (; nextIndex < extents.size() && remainingBytes > 0; nextIndex++) {
            long extent = extents.getLong(nextIndex);
            long previous = batch.isEmpty() ? Address.NONE : batch.getLong(batch.size() - 1);
            remainingBytes -= Address.getLength(extent)
                    + (batch.isEmpty() || Address.getSlot(previous) != Address.getSlot(extent)
                            ? storage.settings().stepBytes() / MAX_SEGMENTS_PER_STEP
                            : Math.min(
                                    PAGE_BYTES,
                                    Address.getOffset(extent)
                                            - Address.getOffset(previous)
                                            - Address.getLength(previous)));
            batch.add(extent);
        }
        return remainingBytes;
    }

    private void forgetExtents(Customer customer) {
        customer.deadExtents = Runs.concatenate(
                Runs.EMPTY,
                Arrays.stream(customer.deadExtents)
                        .filter(extent -> !isErased(extent))
                        .toArray());
    }

    private boolean isErased(long extent) {
        LongArrayList erased = deadExtents.get(storage.files().getSegment(Address.getSlot(extent)));
        return erased != null && LongArrays.binarySearch(erased.elements(), 0, erased.size(), extent, BY_OFFSET) >= 0;
    }
}
