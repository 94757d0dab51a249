package io.domicile.storage.segment.job;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.segment.file.AppendEstimate;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.memtable.ExtentImage;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import io.domicile.storage.segment.run.RunWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the pending changes of customers into one new run and descriptor each, merging small older runs into it. */
public final class Flusher {
    /** By default, this many steps exceed the largest value. */
    private static final int MAX_ABSORBED_STEPS = 8;

    /** The copy of an inbound move has no readers, so it is merged once at its end, unless it has this many runs. */
    private static final int MAX_STAGED_RUNS = 32;

    private static final int PREFETCH_COUNT = 16;

    /** A run that replaces the customer's extents from {@code firstIndex} on. */
    // Runs are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    private record NewRun(int firstIndex, long[] extents, long shadowedBytes, boolean hasDroppedDeletion) {}

    private final Storage storage;
    private final ChangeBuffer buffer;
    private final HeaderCache headerCache;
    private final Merger merger;
    private final DamageTracker damage;
    private final ProtoWriter headerWriter = new ProtoWriter();

    /** The running step selects them, which saves the shard a cache miss per customer. */
    private final List<Customer> mergeCandidates = new ArrayList<>();

    public Flusher(Storage storage, ChangeBuffer buffer, HeaderCache headerCache, Merger merger, DamageTracker damage) {
        this.headerCache = headerCache;
        this.damage = damage;
        this.storage = storage;
        this.buffer = buffer;
        this.merger = merger;
    }

    /** Takes the changes for one step, of the next {@code customers}. Later changes form a new layer. The result may be empty although customers remain. */
    List<Changes> freezeBatches(CustomerCursor customers, int batchBytes, int batchCount) {
        List<Changes> changes = freezeChanges(customers, batchBytes);
        for (int count = 1; count < batchCount; count++) {
            changes.addAll(freezeChanges(customers, batchBytes));
        }
        return changes;
    }

    List<Changes> freezeChanges(CustomerCursor customers, int stepBytes) {
        SegmentStoreSettings settings = storage.settings();
        List<Changes> batch = new ArrayList<>();
        long estimatedBytes = 0;
        for (long visitCount = 0;
                visitCount < settings.getStepVisitCount()
                        && batch.size() < settings.stepCustomers()
                        && estimatedBytes < stepBytes
                        && customers.hasNext();
                visitCount++) {
            Customer customer = customers.loadNext();
            Changes changes = customer == null ? null : buffer.takePending(customer);
            if (customer == null || changes == null) {
                continue;
            }
            customer.addPin();
            customer.flushing = changes;
            changes.header = customer.isPresent() ? Objects.requireNonNull(headerCache.findHeader(customer)) : null;
            changes.damaged = customer.isDamaged();
            changes.mayLackChanges = damage.mayLackChanges(customer);
            batch.add(changes);
            long[] extents = customer.extents;
            int firstIndex = estimateFirstMergedExtent(changes);
            estimatedBytes += changes.estimateEncodedBytes() + Runs.sumBytes(extents, firstIndex, extents.length);
        }
        return batch;
    }

    /** Returns about how much the customer's pending changes can append, or nothing if they only erase or remove it. */
    AppendEstimate estimateOutput(Customer customer) {
        if (!customer.hasPendingChanges()) {
            return AppendEstimate.NONE;
        }
        long recordBytes = ChangeBuffer.estimatePendingBytes(customer);
        boolean isCleared = customer.pending != null && customer.pending.cleared;
        if (isCleared && recordBytes == 0) {
            return AppendEstimate.NONE;
        }
        long maxRecordBytes = buffer.estimateMaxRecordBytes(customer);
        if (!isCleared && recordBytes > 0) {
            long mergedBytes =
                    Math.min(recordBytes + Runs.sumBytes(customer.extents), computeMaxInputBytes(recordBytes));
            recordBytes = Math.max(recordBytes, mergedBytes);
            maxRecordBytes = Math.max(maxRecordBytes, Runs.findMaxBytes(customer.extents, 0, customer.extents.length));
        }
        return storage.estimateRun(recordBytes, maxRecordBytes, ChangeBuffer.estimateDescriptorBytes(customer));
    }

    /** Writes frozen changes, in a step. */
    Runnable writeChanges(List<Changes> batch) {
        ExtentReader reader = storage.stepReader();
        List<Runnable> publications = new ArrayList<>(batch.size());
        long memoryBytes = 0;
        for (int index = 0; index < batch.size(); index++) {
            if (index % PREFETCH_COUNT == 0) {
                prefetchInput(batch.subList(index, Math.min(batch.size(), index + PREFETCH_COUNT)));
            }
            Changes changes = batch.get(index);
            publications.add(writeCustomer(changes, reader));
            reader.releaseBlocks();
            memoryBytes += changes.getDirtyBytes();
        }
        buffer.clearSorted();
        long releasedBytes = memoryBytes;
        List<Customer> customers =
                batch.stream().map(changes -> changes.customer).collect(Collectors.toCollection(ArrayList::new));
        return () -> {
            publications.forEach(Runnable::run);
            for (Changes changes : batch) {
                if (changes.damaged) {
                    damage.markExtents(changes.customer);
                }
                changes.customer.flushing = null;
                if (changes.spillQueued) {
                    // The spiller's queue would retain records that no longer count as unsaved.
                    changes.memtable = buffer.createMemtable();
                }
            }
            mergeCandidates.forEach(merger.getCandidates()::considerCustomer);
            mergeCandidates.clear();
            storage.index().removePins(customers);
            buffer.releaseBytes(releasedBytes);
        };
    }

    private void prefetchInput(List<Changes> batch) {
        if (storage.needsReadAhead()) {
            for (Changes changes : batch) {
                if (!changes.cleared) {
                    storage.startLoads(changes.customer.extents, estimateFirstMergedExtent(changes));
                }
            }
        }
        buffer.prefetchFrozen(batch);
    }

    private int estimateFirstMergedExtent(Changes changes) {
        return storage.getMergePolicy()
                .selectFirstExtent(
                        storage.settings(),
                        changes.customer.extents,
                        changes.customer.getShadowedBytes(),
                        0,
                        changes.estimateEncodedBytes(),
                        computeMaxInputBytes(changes.estimateEncodedBytes()));
    }

    /** A large change may absorb as much as its own size, which saves writing an overwritten value twice. */
    private long computeMaxInputBytes(long changedBytes) {
        SegmentStoreSettings settings = storage.settings();
        return settings.extentBytes() + 2 * Math.min(changedBytes, (long) MAX_ABSORBED_STEPS * settings.stepBytes());
    }

    private Runnable writeCustomer(Changes changes, ExtentReader reader) {
        Customer customer = changes.customer;
        long[] extents = customer.extents;
        long[] replaced = Runs.EMPTY;
        long shadowedBytes = customer.getShadowedBytes();
        if (changes.cleared) {
            merger.cancelMerge(customer);
            storage.log().changePins(changes.spilledExtents, -1);
            replaced = extents;
            extents = changes.spilledExtents;
            shadowedBytes = 0;
        } else if (changes.spilledExtents.length > 0) {
            storage.log().changePins(changes.spilledExtents, -1);
            extents = Runs.concatenate(extents, changes.spilledExtents);
        }
        long deltaFloorSequence =
                Math.max(changes.deltaFloorSequence, changes.cleared ? 0 : customer.getDeltaFloorSequence());
        Digest digest = customer.getDigest();
        HeaderView header = changes.header;
        Memtable memtable = buffer.sortFrozen(changes);
        // Like a run, an image is merged with newer records that reach half of its size.
        if (changes.image != null && changes.getImageBytes() > 2 * memtable.getEncodedBytes()) {
            extents = appendImage(digest, changes.generation, changes.image);
        }
        if (header != null && !memtable.isEmpty()) {
            NewRun run = writeRun(changes, memtable, header, extents, shadowedBytes, reader);
            int firstIndex = run.firstIndex;
            replaced = Runs.concatenate(replaced, Arrays.copyOfRange(extents, firstIndex, extents.length));
            extents = Runs.replaceRange(extents, firstIndex, extents.length, run.extents);
            shadowedBytes = firstIndex == 0 ? 0 : run.shadowedBytes;
            if (run.hasDroppedDeletion || memtable.hasUnversionedRecord()) {
                deltaFloorSequence = header.getSequence();
            }
        }
        storage.retireExtents(customer, replaced);
        if (merger.getCandidates().needsMerge(extents, shadowedBytes) && !defersMerge(header, extents)) {
            mergeCandidates.add(customer);
        }
        headerWriter.clear();
        if (header != null) {
            header.writeFields(headerWriter);
        }
        return storage.writeDescriptor(
                customer,
                new Descriptor(
                        digest,
                        header == null ? 0 : header.getGeneration(),
                        header == null ? null : headerWriter.getSlice(),
                        extents,
                        shadowedBytes,
                        deltaFloorSequence,
                        customer.wasEverRemoved(),
                        changes.damaged,
                        changes.mayLackChanges),
                replaced);
    }

    private long[] appendImage(Digest digest, int generation, ExtentImage image) {
        LongArrayList addresses = new LongArrayList(1);
        image.visitExtents((bytes, offset, lengthBytes, startsRun) -> addresses.add(storage.log()
                .appendExtent(
                        digest,
                        generation,
                        lengthBytes,
                        startsRun,
                        (target, targetOffset) -> System.arraycopy(bytes, offset, target, targetOffset, lengthBytes))));
        return addresses.toLongArray();
    }

    private static boolean defersMerge(@Nullable HeaderView header, long[] extents) {
        return header != null
                && header.getPlacement().getResidence() == Residence.RESIDENCE_STAGING
                && Runs.countRuns(extents) < MAX_STAGED_RUNS;
    }

    /** Writes the memtable, merged with the newest of {@code extents} unless some of them are damaged. */
    private NewRun writeRun(
            Changes changes,
            Memtable memtable,
            HeaderView header,
            long[] extents,
            long oldShadowedBytes,
            ExtentReader reader) {
        RunWriter writer = null;
        try {
            long shadowedBytes = oldShadowedBytes;
            int firstIndex = extents.length;
            // The extents of an image are not readable before the end of the step.
            if (!changes.damaged && changes.image == null && extents.length > 0) {
                MergePolicy policy = storage.getMergePolicy();
                shadowedBytes +=
                        ShadowedBytes.estimateIncrease(storage, policy, memtable, extents, header.getWatermarkMillis());
                firstIndex = policy.selectFirstExtent(
                        storage.settings(),
                        extents,
                        shadowedBytes,
                        merger.getLockedExtentCount(changes.customer),
                        memtable.getEncodedBytes(),
                        computeMaxInputBytes(changes.estimateEncodedBytes()));
            }
            MergingCursor cursor = new MergingCursor(reader, MergingCursor.MIN_KEY, false);
            cursor.addMemtable(memtable);
            if (changes.image != null && extents.length == 0) {
                cursor.addMemtable(changes.image.decodeRecords());
            }
            cursor.addRuns(extents, firstIndex, extents.length);
            RunWriter.Target target = new RunWriter.Target(
                    changes.customer.getDigest(),
                    header.getGeneration(),
                    header.getWatermarkMillis(),
                    firstIndex == 0,
                    false,
                    header.hasUnfinishedMoves());
            writer = storage.startRun(target);
            long[] output = writer.writeRecords(cursor);
            long inputBytes = memtable.getEncodedBytes() + Runs.sumBytes(extents, firstIndex, extents.length);
            return new NewRun(
                    firstIndex,
                    output,
                    ShadowedBytes.estimateAfterMerge(shadowedBytes, inputBytes, output),
                    writer.hasDroppedDeletion());
        } catch (CorruptDataException _) {
            storage.retireExtents(changes.customer, writer == null ? Runs.EMPTY : writer.abandonRun());
            changes.damaged = true;
            return writeRun(changes, memtable, header, extents, oldShadowedBytes, reader);
        }
    }
}
