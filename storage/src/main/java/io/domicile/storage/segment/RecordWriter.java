package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.QuarantinedCustomer;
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
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.job.Pipeline;
import io.domicile.storage.segment.job.Spiller;
import io.domicile.storage.segment.memtable.Memtable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies changes, imports and removals on the shard's thread. {@link RecordStore} specifies the methods. */
final class RecordWriter {
    private record SortedMemtable(Memtable memtable) implements RecordStore.SortedMutations {}

    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final DamageTracker damage;
    private final NavigableSet<Digest> unfinishedMoves;
    private final Set<Changes> openImports = new LinkedHashSet<>();
    private final RecordCache cache;
    private final DeletedRanges deletedRanges;
    private final Spiller spiller;
    private final Pipeline pipeline;
    private final int spillBytes;

    RecordWriter(
            StoreRecovery.Result recovered,
            RecordCache cache,
            DeletedRanges deletedRanges,
            Spiller spiller,
            Pipeline pipeline) {
        index = recovered.index();
        headerCache = recovered.headerCache();
        buffer = recovered.buffer();
        damage = recovered.damage();
        unfinishedMoves = recovered.unfinishedMoves();
        spillBytes = recovered.storage().settings().stepBytes();
        this.cache = cache;
        this.deletedRanges = deletedRanges;
        this.spiller = spiller;
        this.pipeline = pipeline;
    }

    void apply(ChangeView change) {
        EncodedRecord.checkSizes(change);
        Customer customer = index.findOrAdd(change.getDigestHigh(), change.getDigestLow());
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
        ChangeView change = new ChangeView().wrap(mutations);
        EncodedRecord.checkSizes(change);
        Memtable memtable = buffer.createMemtable();
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            memtable.putRecord(each);
        }
        return new SortedMemtable(memtable);
    }

    Import beginImport(Digest digest, int generation) {
        Changes changes = buffer.createChanges(index.findOrAdd(digest), generation, true);
        openImports.add(changes);
        return new OpenImport(changes);
    }

    /** A delta replaces the pending changes, so it starts as their copy. Spilled extents cannot be copied. */
    boolean acceptsDelta(Digest digest) {
        Customer customer = index.find(digest);
        Changes pending = customer == null ? null : customer.pending;
        return customer != null
                && customer.isPresent()
                && !customer.isDamaged()
                && (pending == null || !pending.hasSpilled());
    }

    Import beginDeltaImport(Digest digest) {
        if (!acceptsDelta(digest)) {
            throw new IllegalStateException("Customer " + digest + " accepts no delta");
        }
        Changes changes = buffer.copyPending(index.findOrAdd(digest));
        openImports.add(changes);
        return new OpenImport(changes);
    }

    /** The cache entries of a whole partition take long to zero, so the purge does that, in steps. No read sees them. */
    void removeCustomers(Digest first, Digest last) {
        index.visitFrom(first, customer -> {
            if (customer.getDigest().compareTo(last) > 0) {
                return false;
            }
            if (customer.isPresent()) {
                headerCache.removeHeader(customer);
                unfinishedMoves.remove(customer.getDigest());
                replacePending(buffer.createChanges(customer, 0, true));
            }
            customer.setEverRemoved(true);
            buffer.queueErasure(customer);
            return true;
        });
    }

    long getCustomerCount() {
        return headerCache.getCustomerCount();
    }

    NavigableMap<Digest, QuarantinedCustomer> getQuarantinedCustomers() {
        return headerCache.getQuarantinedCustomers();
    }

    List<Digest> listCustomersWithWork(Digest first, Digest last) {
        return headerCache.listCustomersWithWork(first, last);
    }

    List<Digest> listCustomersWithUnfinishedMoves() {
        return List.copyOf(unfinishedMoves);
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
        copy.mergeFields(new ProtoReader().wrap(new Slice().wrap(header.toByteArray())));
        return copy;
    }

    private void setHeader(Customer customer, HeaderView header) {
        // A new customer is included if its generation is above 0, because the caller relies on that fence being
        // durable.
        boolean erases = Integer.compareUnsigned(header.getGeneration(), customer.generation) > 0
                || (!customer.isPresent() && customer.wasEverRemoved());
        if (erases) {
            buffer.queueErasure(customer);
        }

        boolean isListed = customer.isPresent() && customer.hasUnfinishedMoves();
        if (header.hasUnfinishedMoves() && !isListed) {
            unfinishedMoves.add(customer.getDigest());
        } else if (!header.hasUnfinishedMoves() && isListed) {
            unfinishedMoves.remove(customer.getDigest());
        }
        headerCache.putHeader(customer, header);
        buffer.chargePlacement(customer);
    }

    private final class OpenImport implements Import {
        /** Null once the import has ended, so that a caller's reference retains no contents. */
        private @Nullable Changes changes;

        private boolean hasUnversionedRecord;

        OpenImport(Changes changes) {
            hasUnversionedRecord = changes.memtable.hasUnversionedRecord();
            this.changes = changes;
        }

        @Override
        public void add(List<StoredRecord> mutations) {
            add(sortMutations(new Slice()
                    .wrap(Change.newBuilder().addAllMutations(mutations).build().toByteArray())));
        }

        @Override
        public void add(RecordStore.SortedMutations mutations) {
            Changes open = getOpenChanges();
            buffer.addMutations(open, ((SortedMemtable) mutations).memtable());
            hasUnversionedRecord |= open.memtable.hasUnversionedRecord();
            if (open.memtable.getMemoryBytes() >= spillBytes) {
                spiller.queueSpill(open);
                pipeline.startNextStep();
            }
        }

        @Override
        public void install(CustomerHeader header) {
            Changes installed = endImport();
            cache.eraseCustomer(installed.customer);
            replacePending(installed);
            installed.installed = true;
            if (installed.cleared || hasUnversionedRecord) {
                installed.deltaFloorSequence = header.getSequence();
            }
            setHeader(installed.customer, copyHeader(header));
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
