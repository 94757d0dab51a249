package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.Import;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.DeletedRanges;
import io.domicile.storage.segment.index.DigestRange;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.index.PendingErasures;
import io.domicile.storage.segment.job.ImportWriter;
import io.domicile.storage.segment.job.Pipeline;
import io.domicile.storage.segment.job.Spiller;
import io.domicile.storage.segment.memtable.ExtentImage;
import io.domicile.storage.segment.memtable.Memtable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies changes, imports and removals on the shard's thread. {@link RecordStore} specifies the methods. */
final class RecordWriter {
    private record SortedMemtable(
            @Nullable ExtentImage image, @Nullable Memtable memtable) implements RecordStore.SortedMutations {
        @Override
        public long getSizeBytes() {
            return (image == null ? 0 : image.getLengthBytes()) + (memtable == null ? 0 : memtable.getEncodedBytes());
        }
    }

    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final DamageTracker damage;
    private final PendingErasures erasures;

    /** Those that have had records in their memtable. */
    private final Set<Changes> openImports = new LinkedHashSet<>();

    private final RecordCache cache;
    private final DeletedRanges deletedRanges;
    private final Spiller spiller;
    private final ImportWriter importWriter;
    private final Pipeline pipeline;
    private final int pageBytes;
    private final int spillBytes;

    RecordWriter(
            StoreRecovery.Result recovered,
            RecordCache cache,
            DeletedRanges deletedRanges,
            Spiller spiller,
            ImportWriter importWriter,
            Pipeline pipeline) {
        index = recovered.storage().index();
        headerCache = recovered.headerCache();
        buffer = recovered.buffer();
        damage = recovered.damage();
        erasures = recovered.storage().erasures();
        spillBytes = recovered.storage().settings().stepBytes();
        pageBytes = recovered.storage().settings().getPageBytes();
        this.cache = cache;
        this.deletedRanges = deletedRanges;
        this.spiller = spiller;
        this.importWriter = importWriter;
        this.pipeline = pipeline;
    }

    void apply(ChangeView change) {
        EncodedRecord.checkSizes(change);
        Customer customer = loadForChange(change.getDigestHigh(), change.getDigestLow());
        if (change.isClear() || !customer.isPresent()) {
            cache.eraseCustomer(customer);
        }
        if (change.isClear()) {
            Changes changes = buffer.createChanges(customer, change.getHeader().getGeneration(), true);
            changes.deltaFloorSequence = change.getHeader().getSequence();
            replacePending(changes);
        }
        buffer.applyMutations(customer, change);
        cache.applyMutations(customer, change);
        deletedRanges.applyMutations(customer, change);
        setHeader(customer, change.getHeader());
    }

    RecordStore.SortedMutations sortMutations(Slice mutations) {
        return new SortedMemtable(null, createMemtable(mutations));
    }

    RecordStore.@Nullable SortedMutations verifyExtents(Digest digest, Slice extents, Slice mutations) {
        return ExtentImage.isIntact(extents, digest)
                ? new SortedMemtable(
                        new ExtentImage(extents, pageBytes), mutations.isEmpty() ? null : createMemtable(mutations))
                : null;
    }

    private Memtable createMemtable(Slice mutations) {
        ChangeView change = new ChangeView().wrap(mutations);
        EncodedRecord.checkSizes(change);
        Memtable memtable = buffer.createMemtable();
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            memtable.putRecord(each);
        }
        return memtable;
    }

    Import beginImport(Digest digest, int generation) {
        return new OpenImport(buffer.createChanges(loadForChange(digest.high(), digest.low()), generation, true));
    }

    /** A delta replaces the pending changes, so it starts as their copy. Spilled extents cannot be copied. */
    boolean acceptsDelta(Digest digest) {
        Customer customer = index.findVisible(digest);
        Changes pending = customer == null ? null : customer.pending;
        return customer != null && !customer.isDamaged() && (pending == null || !pending.hasSpilled());
    }

    Import beginDeltaImport(Digest digest) {
        if (!acceptsDelta(digest)) {
            throw new IllegalStateException("Customer " + digest + " accepts no delta");
        }
        return new OpenImport(buffer.copyPending(loadForChange(digest.high(), digest.low())));
    }

    /**
     * Hides the customers. The removal of each is completed when a change, a checkpoint or a purge loads it, or at once if a list
     * in the heap would still show it.
     */
    void removeCustomers(DigestRange range) {
        index.removeRange(range);
        erasures.addRange(range);
        Stream.of(
                        headerCache.listFlaggedCustomers(range),
                        damage.listCustomers(range.first(), range.last(), Integer.MAX_VALUE))
                .flatMap(List::stream)
                .forEach(digest -> loadForChange(digest.high(), digest.low()));
    }

    /** Returns a customer that the caller is about to flush. It joins no queue, in which a whole partition would stay loaded. */
    Customer loadForFlush(Digest digest) {
        Customer customer = index.findOrAdd(digest.high(), digest.low());
        if (index.takeRemoval(customer)) {
            completeRemoval(customer);
        }
        return customer;
    }

    private Customer loadForChange(long digestHigh, long digestLow) {
        Customer customer = index.findOrAdd(digestHigh, digestLow);
        if (index.takeRemoval(customer)) {
            completeRemoval(customer);
            buffer.queueCustomer(customer);
        }
        return customer;
    }

    private void completeRemoval(Customer customer) {
        customer.setEverRemoved(true);
        if (customer.isPresent()) {
            cache.eraseCustomer(customer);
            headerCache.removeHeader(customer);
            replacePending(buffer.createChanges(customer, 0, true));
        }
    }

    /** Queues the records that open imports hold in memory to be written out. */
    void spillOpenImports() {
        openImports.stream().filter(changes -> !changes.memtable.isEmpty()).forEach(spiller::queueSpill);
    }

    /** Changes that hide all earlier records hide damaged ones too. */
    private void replacePending(Changes changes) {
        deletedRanges.removeCustomer(changes.customer);
        if (changes.cleared && changes.customer.isDamaged()) {
            damage.markRepaired(changes.customer);
            erasures.addCustomer(changes.customer);
        }
        Changes replaced = changes.customer.pending;
        if (replaced != null) {
            spiller.abandonChanges(replaced);
        }
        buffer.setPending(changes);
    }

    /** The byte fields of a move may share the array of the message that held them, which has contents too. */
    private static HeaderView copyHeader(CustomerHeader header) {
        HeaderView copy = new HeaderView();
        if (header.getPlacement().getMovesCount() == 0 && !header.getPlacement().hasCreation()) {
            return copy.copyFrom(header);
        }
        copy.mergeFields(new ProtoReader().wrap(new Slice().wrap(header.toByteArray())));
        return copy;
    }

    private void setHeader(Customer customer, HeaderView header) {
        // A new customer is included if its generation is above 0, because the caller relies on that fence being
        // durable.
        boolean erases = Integer.compareUnsigned(header.getGeneration(), customer.generation) > 0
                || (!customer.isPresent() && customer.wasEverRemoved());
        headerCache.putHeader(customer, header);
        buffer.chargePlacement(customer, header.getPlacement());
        if (erases) {
            erasures.addCustomer(customer);
        }
    }

    private final class OpenImport implements Import {
        /** Null once the import has ended, so that a caller's reference retains no contents. */
        private @Nullable Changes changes;

        private boolean hasUnversionedRecord;

        OpenImport(Changes changes) {
            hasUnversionedRecord = changes.memtable.hasUnversionedRecord();
            this.changes = changes;
            changes.customer.addPin();
            if (!changes.memtable.isEmpty()) {
                openImports.add(changes);
            }
        }

        @Override
        public void add(List<StoredRecord> mutations) {
            add(sortMutations(new Slice()
                    .wrap(Change.newBuilder().addAllMutations(mutations).build().toByteArray())));
        }

        @Override
        public void add(RecordStore.SortedMutations mutations) {
            Changes open = getOpenChanges();
            SortedMemtable sorted = (SortedMemtable) mutations;
            if (sorted.image != null) {
                buffer.addImage(open, sorted.image);
            }
            if (sorted.memtable == null) {
                return;
            }
            openImports.add(open);
            buffer.addMutations(open, sorted.memtable);
            hasUnversionedRecord |= open.memtable.hasUnversionedRecord();
            if (open.image == null && open.memtable.getMemoryBytes() >= spillBytes) {
                spiller.queueSpill(open);
                pipeline.startNextStep();
            }
        }

        @Override
        public void install(CustomerHeader header) {
            Changes installed = endImport();
            cache.eraseCustomer(installed.customer);
            replacePending(installed);
            boolean startsJob = importWriter.queueCustomer(installed.customer);
            installed.installed = true;
            if (installed.cleared || hasUnversionedRecord) {
                installed.deltaFloorSequence = header.getSequence();
            }
            setHeader(installed.customer, copyHeader(header));
            index.removePin(installed.customer);
            if (startsJob) {
                pipeline.startNextStep();
            }
        }

        @Override
        public void discard() {
            if (changes != null) {
                Changes discarded = endImport();
                spiller.abandonChanges(discarded);
                erasures.addCustomer(discarded.customer);
                index.removePin(discarded.customer);
            }
        }

        private Changes endImport() {
            Changes open = getOpenChanges();
            // The first identity hash of an object is slow.
            if (!openImports.isEmpty()) {
                openImports.remove(open);
            }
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
