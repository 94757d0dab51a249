package io.domicile.storage.segment.job;

import io.domicile.protocol.Digest;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.ErasureQueue;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Completes purges in their order, by erasing the large customers and the removed ranges that they have deferred. Other jobs run between its steps. */
public final class DeferredEraser implements Job {
    /** The extents of one customer that a durable commit has made dead. They stay in {@link Customer#deadExtents}. */
    public static final class Erasure {
        private final Customer customer;
        private final long[] extents;

        /** By extent. The cleaner may give a segment's slot to another one before the extent is erased. */
        private final List<Segment> segments;

        private int nextIndex;

        Erasure(Storage storage, Customer customer) {
            this.customer = customer;
            customer.addPin();
            extents = customer.deadExtents;
            segments = Arrays.stream(extents)
                    .mapToObj(extent -> storage.files().getSegment(Address.getSlot(extent)))
                    .toList();
        }
    }

    private static final class Purge {
        final long headId;
        final Runnable onErased;

        /** Counts the deferred customers, and the removed ranges as one. */
        int incompleteCount;

        Purge(long headId, Runnable onErased, int incompleteCount) {
            this.headId = headId;
            this.onErased = onErased;
            this.incompleteCount = incompleteCount;
        }
    }

    private final Storage storage;
    private final RangeEraser rangeEraser;
    private final Queue<Purge> purges = new ArrayDeque<>();
    private final ErasureQueue<Erasure> queue = new ErasureQueue<>();

    public DeferredEraser(Storage storage, RangeEraser rangeEraser) {
        this.storage = storage;
        this.rangeEraser = rangeEraser;
    }

    /** Adds a purge that started at segment {@code headId}, and has erased all but {@code erasures} and {@code removedCustomers}. */
    public void addPurge(
            List<Erasure> erasures,
            CustomerCursor removedCustomers,
            long headId,
            Consumer<Set<Digest>> onPartlyErased,
            Runnable onErased) {
        Purge purge = new Purge(headId, onErased, erasures.size() + 1);
        purges.add(purge);
        for (Erasure erasure : erasures) {
            queue.addErasure(erasure, Set.of(erasure.customer.getDigest()), () -> {
                storage.index().removePin(erasure.customer);
                countCompletion(purge);
            });
        }
        onPartlyErased.accept(
                erasures.stream().map(erasure -> erasure.customer.getDigest()).collect(Collectors.toSet()));
        rangeEraser.eraseCustomers(removedCustomers, () -> countCompletion(purge));
    }

    public void runAfterErasures(Digest digest, Runnable onErased) {
        queue.runAfterErasures(digest, onErased);
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.DEFERRED_ERASURE;
    }

    /** A step has the full size even if it is paced, since it ends with a sync. */
    @Override
    public @Nullable Step planStep(int stepBytes) {
        if (queue.isEmpty()) {
            return null;
        }
        Erasure erasure = queue.getNextErasure();
        return () -> {
            if (erasure.nextIndex < erasure.extents.length) {
                eraseNextExtents(erasure);
                return () -> queue.finishStep(false);
            }
            finishErasure(erasure);
            return () -> queue.finishStep(true);
        };
    }

    private void eraseNextExtents(Erasure erasure) {
        LongArrayList extents = new LongArrayList();
        long byteCount = 0;
        for (;
                erasure.nextIndex < erasure.extents.length
                        && byteCount < storage.settings().stepBytes();
                erasure.nextIndex++) {
            if (storage.files().holdsSegment(erasure.segments.get(erasure.nextIndex))) {
                extents.add(erasure.extents[erasure.nextIndex]);
                byteCount += Address.getLength(erasure.extents[erasure.nextIndex]);
            }
        }
        new ExtentEraser(storage, extents).eraseAllExtents();
    }

    /** An extent whose file was reused before its turn is either overwritten or stale. */
    private void finishErasure(Erasure erasure) {
        Customer customer = erasure.customer;
        LongArrayList staleExtents = new LongArrayList();
        storage.files().collectStaleExtents(LongSet.of(customer.digestLow), staleExtents);
        new ExtentEraser(storage, staleExtents).eraseAllExtents();
        // An overwrite is an erasure only once it is durable.
        storage.log().commit();

        LongSet erased = new LongOpenHashSet();
        for (int index = 0; index < erasure.extents.length; index++) {
            if (storage.files().holdsSegment(erasure.segments.get(index))) {
                erased.add(erasure.extents[index]);
            }
        }
        long[] remaining = Arrays.stream(customer.deadExtents)
                .filter(extent -> !erased.contains(extent))
                .toArray();
        customer.deadExtents = Runs.concatenate(Runs.EMPTY, remaining);
    }

    private void countCompletion(Purge advanced) {
        advanced.incompleteCount--;
        while (!purges.isEmpty() && purges.element().incompleteCount == 0) {
            Purge purge = purges.remove();
            storage.log().setPurgedSegmentId(purge.headId);
            purge.onErased.run();
        }
    }
}
