package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.RecordStore.IndexEntry;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.DescriptorView;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.table.DigestTable;
import io.domicile.storage.segment.table.Entries;
import io.domicile.storage.segment.table.PageMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The customers in digest order, as packed entries outside the heap. Reads of headers and listings use the entries directly.
 * All other work <em>loads</em> a {@link Customer}, which is the only object of its digest until it is unloaded again. Only the
 * shard's thread calls this class, so other threads see only those objects.
 *
 * <p>Any call that loads or unpins a customer may unload another one. So whoever keeps a customer beyond such a call, or hands it
 * to another thread, pins it. Pending changes count as a pin.
 *
 * <p>A customer is <em>visible</em> if it is present, and no {@link #removeRange} has covered it.
 */
public final class CustomerIndex implements AutoCloseable {
    /** Exceeds a batch of changes, and is small enough that the entries are still in the CPU cache at their unloading. */
    private static final int MAX_IDLE_CUSTOMERS = 256;

    private static final int UNLOAD_DIVISOR = 8;

    /** A customer with more stays loaded, since each load would copy them. That takes about 10 bytes per extent. */
    public static final int MAX_UNLOADED_EXTENTS = 64;

    private static final int PREFETCH_COUNT = 64;

    private final PageMemory memory;
    private final DigestTable table;
    private final Entries entries;
    private final EntryCodec codec;
    private final HandleTable<Customer> loadedCustomers = new HandleTable<>();
    private final int[] prefetchedHandles = new int[PREFETCH_COUNT];
    private final @Nullable Customer[] prefetchedCustomers = new Customer[PREFETCH_COUNT];
    private final List<Customer> unloadBatch = new ArrayList<>();
    private final LongArrayList unloadDigestHighs = new LongArrayList();

    /** The candidates for unloading, oldest first. */
    private final ArrayDeque<Customer> idleCustomers = new ArrayDeque<>();

    private final int maxIdleCount;
    private int loadedCount;

    /** Keeps the compiler from removing the loads of {@link #removePins}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public CustomerIndex(SegmentStoreSettings settings) {
        memory = new PageMemory(settings.getIndexPageBytes());
        table = new DigestTable(memory, this::updateReference);
        entries = table.getEntries();
        codec = new EntryCodec(memory, entries);
        maxIdleCount = Math.min(settings.stepCustomers(), MAX_IDLE_CUSTOMERS);
    }

    /** Lets the thread of {@code queue} touch new memory before the shard does. */
    public void setPopulationQueue(WorkQueue queue) {
        memory.setPopulationQueue(queue);
    }

    /** Prepares an empty index for an open. {@code depth} is an earlier {@link #getTypicalDepth}, and {@code executor} touches new memory. */
    public void beginLoading(int depth, Executor executor) {
        table.setInitialDepth(depth);
        memory.beginPopulation(executor);
    }

    public void endLoading() {
        memory.endPopulation();
    }

    /** See {@link DigestTable#getTypicalDepth}. */
    public int getTypicalDepth() {
        return table.getTypicalDepth();
    }

    /** Counts removed customers too, until the cleaner has dropped their descriptors. */
    public int getEntryCount() {
        return table.getEntryCount();
    }

    public int getVisibleCount() {
        return table.getVisibleCount();
    }

    public int getLoadedCount() {
        return loadedCount;
    }

    public long getMemoryBytes() {
        return memory.getAllocatedBytes();
    }

    /** Excludes the free pages of {@link #getMemoryBytes}, which are less than 4 MiB. */
    public long getUsedBytes() {
        return memory.getUsedBytes();
    }

    public boolean isVisible(long digestHigh, long digestLow) {
        return table.findVisibleEntry(digestHigh, digestLow) != Entries.NONE;
    }

    public boolean isVisible(Customer customer) {
        return isVisible(customer.digestHigh, customer.digestLow);
    }

    /** Loads no customer. */
    public boolean hasDescriptor(long digestHigh, long digestLow) {
        int entry = table.findEntry(digestHigh, digestLow);
        return entry != Entries.NONE
                && (entries.isLoaded(entry) ? getLoaded(entry).descriptor != Address.NONE : codec.hasDescriptor(entry));
    }

    public boolean hasEntry(long digestHigh, long digestLow) {
        return table.findEntry(digestHigh, digestLow) != Entries.NONE;
    }

    /** Returns whether a customer with so many extents can be unloaded. */
    public boolean canStoreExtents(int extentCount) {
        return extentCount <= MAX_UNLOADED_EXTENTS
                && EntryCodec.computeMaxPayloadBytes(extentCount) <= entries.getMaxPayloadBytes();
    }

    /**
     * Adds a visible customer that has no entry, without loading it.
     *
     * @param attributes a result of {@link HeaderCache#findSharedAttributes}
     */
    public void addSavedCustomer(
            long digestHigh,
            long digestLow,
            long descriptorAddress,
            DescriptorView descriptor,
            long[] extents,
            HeaderView header,
            int attributes) {
        int payloadBytes = codec.prepareEntry(descriptorAddress, descriptor, header, attributes);
        codec.writePreparedEntry(table.addVisibleEntry(digestHigh, digestLow, payloadBytes), extents);
    }

    /** Notes an extent as dead unless it is live. Returns false, without a change, if the caller must load the customer for that. */
    public boolean tryAddSavedExtent(long digestHigh, long digestLow, long address) {
        int entry = table.findEntry(digestHigh, digestLow);
        return entry != Entries.NONE && !entries.isLoaded(entry) && codec.tryAddExtent(entry, address);
    }

    public @Nullable Customer find(Digest digest) {
        return loadIfFound(table.findEntry(digest.high(), digest.low()));
    }

    public @Nullable Customer findVisible(Digest digest) {
        return findVisible(digest.high(), digest.low());
    }

    public @Nullable Customer findVisible(long digestHigh, long digestLow) {
        return loadIfFound(table.findVisibleEntry(digestHigh, digestLow));
    }

    /** Returns the customer that probably has the digest, for use as a hint. */
    public @Nullable Customer guessCustomer(long digestHigh) {
        return loadIfFound(table.guessEntry(digestHigh));
    }

    /** A new customer leaves the index again if it is still empty at its unloading. */
    public Customer findOrAdd(long digestHigh, long digestLow) {
        int entry = table.findEntry(digestHigh, digestLow);
        if (entry == Entries.NONE) {
            entry = table.addEntry(digestHigh, digestLow, codec.estimatePayloadBytes());
            codec.clearPayload(entry);
        }
        return loadCustomer(entry);
    }

    /** Reverts one {@link Customer#addPin}. */
    public void removePin(Customer customer) {
        customer.removePin();
        queueIfIdle(customer);
    }

    /** Unpins the customers of a step. Its thread has written them and their arrays last, so each access is a cache miss. */
    public void removePins(List<Customer> customers) {
        long sum = 0;
        for (Customer customer : customers) {
            sum += customer.prefetchFields();
        }
        for (Customer customer : customers) {
            sum += (long) customer.extents.length + customer.deadExtents.length;
        }
        prefetchSink = sum;
        customers.forEach(this::removePin);
    }

    /** Makes the customers in {@code range} invisible. Each stays present until a caller of {@link #takeRemoval} removes it. */
    public void removeRange(DigestRange range) {
        table.removeRange(range.first(), range.last());
    }

    /** Returns whether {@link #removeRange} has covered the customer since the last call. */
    public boolean takeRemoval(Customer customer) {
        return table.takeRemoval(customer.entry);
    }

    public List<IndexEntry> listVisibleCustomers(Digest first, Digest last, int limit) {
        List<IndexEntry> listed = new ArrayList<>();
        if (limit > 0) {
            table.visitVisibleEntries(first, last, entry -> {
                listed.add(new IndexEntry(entries.getDigest(entry), codec.readSequence(entry)));
                return listed.size() < limit;
            });
        }
        return listed;
    }

    /** See {@code RecordStore.visitHeaders}. */
    public void visitHeaders(Digest first, BiPredicate<Digest, HeaderView> visitor) {
        HeaderView header = new HeaderView();
        table.visitVisibleEntries(first, Digest.MAX, entry -> {
            codec.readHeader(entry, header);
            return visitor.test(entries.getDigest(entry), header);
        });
    }

    /** Lists the first digests of {@code range}, whether they are visible or not. {@code limit} is positive. */
    List<Digest> listDigests(DigestRange range, int limit) {
        List<Digest> digests = new ArrayList<>();
        table.visitEntries(range.first(), range.last(), entry -> {
            digests.add(entries.getDigest(entry));
            return digests.size() < limit;
        });
        return digests;
    }

    /** Loads the entries into the CPU cache. */
    public void prefetchEntries(LongArrayList digestHighs) {
        table.prefetchEntries(digestHighs.elements(), digestHighs.size());
    }

    /** Also covers the objects of the loaded customers, and returns a value that depends on those. */
    public long prefetchCustomers(LongArrayList digestHighs) {
        prefetchEntries(digestHighs);
        long sum = 0;
        for (int position = 0; position < digestHighs.size(); ) {
            int count = 0;
            for (; position < digestHighs.size() && count < PREFETCH_COUNT; position++) {
                int entry = table.guessEntry(digestHighs.getLong(position));
                if (entry != Entries.NONE && entries.isLoaded(entry)) {
                    prefetchedHandles[count++] = codec.readHandle(entry);
                }
            }
            for (int index = 0; index < count; index++) {
                prefetchedCustomers[index] = loadedCustomers.findObject(prefetchedHandles[index]);
            }
            for (int index = 0; index < count; index++) {
                Customer customer = prefetchedCustomers[index];
                sum += customer == null ? 0 : customer.prefetchFields();
            }
        }
        return sum;
    }

    @Override
    public void close() {
        memory.close();
    }

    @Nullable
    Customer findLoaded(Digest digest) {
        int entry = table.findEntry(digest.high(), digest.low());
        return entry != Entries.NONE && entries.isLoaded(entry) ? getLoaded(entry) : null;
    }

    /** Copies the numbers of a visible customer's header, and returns its {@link Customer#attributes}. Otherwise it returns -1. */
    int readVisibleHeader(long digestHigh, long digestLow, HeaderView target) {
        int entry = table.findVisibleEntry(digestHigh, digestLow);
        return entry == Entries.NONE ? -1 : codec.readHeader(entry, target);
    }

    /** Copies the numbers of the header. */
    void readHeader(Customer customer, HeaderView target) {
        customer.checkLoaded();
        codec.readHeader(customer.entry, target);
    }

    /** Stores the numbers of {@code header}, and {@link Customer#attributes}. */
    void writeHeader(Customer customer, HeaderView header) {
        customer.checkLoaded();
        customer.generation = header.getGeneration();
        customer.sequence = header.getSequence();
        codec.writeHeader(customer, header);
    }

    /** Makes a customer present and visible. {@link #takeRemoval} would return false for it. */
    void addCustomer(Customer customer) {
        customer.setPresent(true);
        table.showEntry(customer.entry);
    }

    private @Nullable Customer loadIfFound(int entry) {
        return entry == Entries.NONE ? null : loadCustomer(entry);
    }

    private Customer loadCustomer(int entry) {
        Customer customer;
        if (entries.isLoaded(entry)) {
            customer = getLoaded(entry);
        } else {
            customer = new Customer(entries.getDigestHigh(entry), entries.getDigestLow(entry), entry);
            codec.loadState(customer, loadedCustomers.addObject(customer));
            loadedCount++;
        }
        queueIfIdle(customer);
        return customer;
    }

    private Customer getLoaded(int entry) {
        return Objects.requireNonNull(loadedCustomers.findObject(codec.readHandle(entry)));
    }

    private void queueIfIdle(Customer customer) {
        if (customer.isUnloadQueued || !canUnload(customer)) {
            return;
        }
        customer.isUnloadQueued = true;
        idleCustomers.add(customer);
        if (idleCustomers.size() > maxIdleCount) {
            unloadOldestCustomers();
        }
    }

    /** Unloads a batch, so that the cache misses of its entries overlap. */
    private void unloadOldestCustomers() {
        for (int count = Math.ceilDiv(maxIdleCount, UNLOAD_DIVISOR); count > 0; count--) {
            Customer oldest = idleCustomers.remove();
            oldest.isUnloadQueued = false;
            if (canUnload(oldest)) {
                unloadBatch.add(oldest);
                unloadDigestHighs.add(oldest.digestHigh);
            }
        }
        prefetchEntries(unloadDigestHighs);
        unloadBatch.forEach(this::unloadCustomer);
        unloadBatch.clear();
        unloadDigestHighs.clear();
    }

    private static boolean canUnload(Customer customer) {
        return !customer.isPinned() && !customer.hasPendingChanges() && customer.extents.length <= MAX_UNLOADED_EXTENTS;
    }

    private void unloadCustomer(Customer customer) {
        int handle = codec.readHandle(customer.entry);
        if (!customer.isPresent() && customer.descriptor == Address.NONE && customer.deadExtents.length == 0) {
            table.deleteEntry(customer.entry);
        } else if (!codec.tryStoreState(customer)) {
            return;
        }
        customer.entry = Entries.NONE;
        loadedCustomers.removeObject(handle);
        loadedCount--;
    }

    private void updateReference(int entry) {
        if (entries.isLoaded(entry)) {
            getLoaded(entry).entry = entry;
        }
    }
}
