package io.domicile.storage.segment;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.ExtentSource.MissException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A record store that clusters data by customer, so that erasing a customer costs as much as its own bytes.
 *
 * <p>A scan's visitor may read the store but must not change it. While the disk is full a checkpoint waits, and calls
 * of {@link #hasCapacity} and {@link #getDirtyBytes} resume it once there is space.
 */
public final class SegmentStore implements RecordStore {
    /** Bounds the bytes that a checkpoint writes per dirty byte, merges included, in all but rare cases. */
    private static final int CHECKPOINT_SPACE_FACTOR = 2;

    private final Storage storage;
    private final DamageMarker damageMarker;
    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final Prefetcher prefetcher;
    private final ChangeBuffer buffer;
    private final NavigableSet<Digest> unfinishedMoves;
    private final Set<Changes> openImports = new LinkedHashSet<>();
    private final Spiller spiller;
    private final CleaningPolicy cleaningPolicy;
    private final Checkpointer checkpointer;
    private final Checkpointer purger;
    private final Pipeline pipeline;
    private final Loader loader;
    private final DamageTracker damage;
    private final SegmentVerifier verifier;
    private boolean damaged;
    private boolean damageCleared;

    private SegmentStore(Disk disk, DamageMarker damageMarker, Recovery.Result recovered, Scheduler scheduler) {
        this.damageMarker = damageMarker;
        damaged = damageMarker.isPresent();
        storage = recovered.storage();
        index = recovered.index();
        headerCache = recovered.headerCache();
        prefetcher = new Prefetcher(index, recovered.buffer(), storage.shardReader());
        buffer = recovered.buffer();
        unfinishedMoves = recovered.unfinishedMoves();
        loader = new Loader(disk, storage.files(), storage.shardReader().getSource());
        spiller = new Spiller(storage, buffer);
        cleaningPolicy = new CleaningPolicy(storage.log(), storage.settings());
        damage = recovered.damage();
        verifier = new SegmentVerifier(storage, index, damage);
        Merger merger = new Merger(storage, cleaningPolicy, damage);
        Flusher flusher = new Flusher(storage, buffer, merger, damage);
        Cleaner cleaner = new Cleaner(storage, index, cleaningPolicy, damage, flusher, scheduler);
        checkpointer = new Checkpointer(BackgroundWork.CHECKPOINT, storage, flusher, spiller, cleaner);
        purger = new Checkpointer(BackgroundWork.PURGE, storage, flusher, spiller, cleaner);
        pipeline = new Pipeline(
                disk.openQueue("store"),
                storage.log(),
                storage.space(),
                scheduler,
                List.of(cleaner, spiller, checkpointer, purger, merger, verifier, new SpareAllocator(storage)));
        index.visitFrom(Digest.MIN, customer -> {
            merger.considerCustomer(customer);
            return true;
        });
    }

    /**
     * Opens the store in a directory of its own, which may be empty. It blocks during recovery. It may be called on any
     * thread, since background work starts only with the first checkpoint or large import.
     */
    public static SegmentStore open(Disk disk, SegmentStoreSettings settings) {
        return open(disk, settings, Scheduler.createUnpaced());
    }

    /** Opens a store whose background work {@code scheduler} paces. */
    public static SegmentStore open(Disk disk, SegmentStoreSettings settings, Scheduler scheduler) {
        DamageMarker damageMarker = new DamageMarker(disk, disk.listFiles().contains(DamageMarker.NAME));
        SegmentFiles files = new SegmentFiles(disk);
        try {
            return new SegmentStore(
                    disk, damageMarker, Recovery.recoverStore(disk, settings, files, damageMarker), scheduler);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    @Override
    public void prefetchCustomers(List<Digest> digests) {
        prefetcher.prefetchCustomers(digests);
    }

    @Override
    public LoadStatus loadRecords(Runnable reads, Runnable onLoaded) {
        return loader.loadRecords(reads, onLoaded);
    }

    @Override
    public void prefetchChanges(List<Digest> digests) {
        prefetcher.prefetchChanges(digests);
    }

    @Override
    public @Nullable CustomerHeader getHeader(Digest digest) {
        Customer customer = index.find(digest);
        return customer == null || !customer.present ? null : headerCache.loadHeader(customer, storage.salvageReader());
    }

    @Override
    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        Customer customer = index.find(digest);
        if (customer == null) {
            return null;
        }
        checkIntact(customer);
        byte[] keyBytes = key.toByteArray();
        Page page = buffer.findPage(customer);
        EncodedRecord record = page == null ? null : page.findRecord(keyBytes);
        if (record == null) {
            try {
                record = customer.findRecord(storage.shardReader(), keyBytes);
            } catch (MissException miss) {
                loader.addMiss(customer, miss, false);
            } catch (CorruptDataException e) {
                throw markDamaged(customer, e);
            }
        }
        return record == null || record.isDeleted() ? null : record.decode();
    }

    @Override
    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        Customer customer = index.find(digest);
        if (customer == null) {
            return;
        }
        checkIntact(customer);
        byte[] lowerBound = fromKey.toByteArray();
        byte[] upperBound = toKey == null ? null : toKey.toByteArray();
        MergingCursor cursor = new MergingCursor(storage.shardReader(), reverse ? upperBound : lowerBound, reverse);
        Page page = buffer.findPage(customer);
        if (page != null) {
            cursor.addPage(page);
        }
        try {
            customer.addSourcesTo(cursor);
            for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                boolean pastEnd = reverse
                        ? record.compareKey(lowerBound) < 0
                        : upperBound != null && record.compareKey(upperBound) >= 0;
                if (pastEnd || (!record.isDeleted() && !visitor.test(record.decode()))) {
                    return;
                }
            }
        } catch (MissException miss) {
            loader.addMiss(customer, miss, true);
        } catch (CorruptDataException e) {
            throw markDamaged(customer, e);
        }
    }

    @Override
    public void apply(Digest digest, CustomerHeader header, boolean clear, List<StoredRecord> mutations) {
        mutations.forEach(EncodedRecord::checkSize);
        Customer customer = index.findOrAdd(digest);
        if (clear) {
            replacePending(buffer.createChanges(customer, header.getGeneration(), true));
        }
        buffer.applyMutations(customer, mutations);
        setHeader(customer, header);
    }

    @Override
    public Import beginImport(Digest digest, int generation) {
        Changes changes = buffer.createChanges(index.findOrAdd(digest), generation, true);
        openImports.add(changes);
        return new OpenImport(changes);
    }

    @Override
    public void removeCustomers(Digest first, Digest last) {
        index.visitFrom(first, customer -> {
            if (customer.getDigest().compareTo(last) > 0) {
                return false;
            }
            if (customer.present) {
                customer.present = false;
                unfinishedMoves.remove(customer.getDigest());
                replacePending(buffer.createChanges(customer, 0, true));
            }
            customer.everRemoved = true;
            buffer.queueErasure(customer);
            return true;
        });
    }

    @Override
    public List<IndexEntry> listCustomers(Digest first, Digest last, int limit) {
        List<IndexEntry> entries = new ArrayList<>();
        index.visitFrom(first, customer -> {
            if (entries.size() >= limit || customer.getDigest().compareTo(last) > 0) {
                return false;
            }
            if (customer.present) {
                entries.add(new IndexEntry(customer.getDigest(), customer.sequence));
            }
            return true;
        });
        return entries;
    }

    @Override
    public List<Digest> listCustomersWithUnfinishedMoves() {
        return List.copyOf(unfinishedMoves);
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        if (checkpointer.isInProgress()) {
            throw new IllegalStateException("A checkpoint is already in progress");
        }
        openImports.stream().filter(changes -> !changes.memtable.isEmpty()).forEach(spiller::queueSpill);
        boolean clearsDamage = damageCleared;
        startRequest(
                checkpointer,
                buffer.drainChangedCustomers(),
                null,
                clearsDamage ? damageMarker::remove : () -> {},
                () -> {
                    if (clearsDamage) {
                        damaged = false;
                        damageCleared = false;
                    }
                    onDurable.run();
                });
    }

    @Override
    public void purge(Runnable onErased) {
        if (purger.isInProgress()) {
            throw new IllegalStateException("A purge is already in progress");
        }
        List<Customer> customers = buffer.takeCustomersToErase();
        startRequest(purger, customers.iterator(), new Eraser(storage, customers), () -> {}, onErased);
    }

    @Override
    public long getDirtyBytes() {
        pipeline.resumeIfStalled();
        return buffer.getDirtyBytes();
    }

    @Override
    public long getStoredBytes() {
        return (long) storage.files().getOpenCount() * storage.settings().segmentBytes();
    }

    @Override
    public boolean hasCapacity() {
        return !pipeline.resumeIfStalled()
                && storage.space().hasRoomFor(CHECKPOINT_SPACE_FACTOR * buffer.getDirtyBytes());
    }

    @Override
    public boolean isCustomerDamaged(Digest digest) {
        return damage.isDamaged(digest);
    }

    @Override
    public List<Digest> listDamagedCustomers(Digest first, Digest last, int limit) {
        return damage.listCustomers(first, last, limit);
    }

    @Override
    public void markCustomerDamaged(Digest digest) {
        Customer customer = index.find(digest);
        if (customer != null) {
            damage.markCustomer(customer);
        }
    }

    @Override
    public void verifySlice(int maxBytes, Consumer<VerifiedSlice> onVerified) {
        verifier.startRequest(maxBytes, onVerified);
        pipeline.startNextStep();
    }

    @Override
    public boolean isDamaged() {
        return damaged;
    }

    @Override
    public void clearDamage() {
        damageCleared = damaged;
    }

    @Override
    public void close() {
        pipeline.close();
        loader.close();
        storage.files().close();
    }

    private static void checkIntact(Customer customer) {
        if (customer.damaged) {
            throw new DamagedCustomerException();
        }
    }

    private DamagedCustomerException markDamaged(Customer customer, CorruptDataException cause) {
        damage.markCustomer(customer);
        return new DamagedCustomerException(cause);
    }

    /** Sets changes that hide all earlier records, damaged ones included. */
    private void replacePending(Changes changes) {
        if (changes.customer.damaged) {
            damage.setDamaged(changes.customer, false);
        }
        Changes replaced = changes.customer.pending;
        if (replaced != null) {
            spiller.abandonChanges(replaced);
        }
        buffer.setPending(changes);
    }

    private void setHeader(Customer customer, CustomerHeader header) {
        // A new customer is included if its generation is above 0, because the caller relies on that fence being
        // durable.
        boolean erases = Integer.compareUnsigned(header.getGeneration(), customer.generation) > 0
                || (!customer.present && customer.everRemoved);
        if (erases) {
            buffer.queueErasure(customer);
        }

        headerCache.putHeader(customer, header);

        if (header.getHasUnfinishedMoves()) {
            unfinishedMoves.add(customer.getDigest());
        } else if (!unfinishedMoves.isEmpty()) {
            unfinishedMoves.remove(customer.getDigest());
        }
    }

    private void startRequest(
            Checkpointer job,
            Iterator<Customer> customers,
            @Nullable Eraser eraser,
            Runnable afterCommit,
            Runnable onCompleted) {
        job.startRequest(new Checkpointer.Request(
                customers, spiller.getQueuedCount(), storage.log().getHeadId(), eraser, afterCommit, () -> {
                    cleaningPolicy.advanceHorizon();
                    onCompleted.run();
                }));
        pipeline.startNextStep();
    }

    private final class OpenImport implements Import {
        /** Null once the import has ended, so that a caller's reference retains no contents. */
        private @Nullable Changes changes;

        OpenImport(Changes changes) {
            this.changes = changes;
        }

        @Override
        public void add(List<StoredRecord> mutations) {
            Changes open = getOpenChanges();
            mutations.forEach(EncodedRecord::checkSize);
            buffer.addMutations(open, mutations);
            if (open.memtable.getMemoryBytes() >= storage.settings().stepBytes()) {
                spiller.queueSpill(open);
                pipeline.startNextStep();
            }
        }

        @Override
        public void install(CustomerHeader header) {
            Changes installed = endImport();
            replacePending(installed);
            installed.installed = true;
            setHeader(installed.customer, header);
        }

        @Override
        public void discard() {
            if (changes != null) {
                Changes discarded = endImport();
                spiller.abandonChanges(discarded);
                buffer.queueErasure(discarded.customer);
            }
        }

        private Changes endImport() {
            Changes open = getOpenChanges();
            openImports.remove(open);
            changes = null;
            return open;
        }

        private Changes getOpenChanges() {
            if (changes == null) {
                throw new IllegalStateException("The import has been installed or discarded");
            }
            return changes;
        }
    }
}
