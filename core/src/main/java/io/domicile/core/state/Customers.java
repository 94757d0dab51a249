package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of a shard's customers. Only a {@link PartitionApplier} changes it, and always through this class, so
 * that copies in progress see every change.
 */
public final class Customers {
    /** The changes that a shard retains for all its damaged customers together. */
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    private static final long JOURNAL_CLEANUP_DELAY_MILLIS = 1_000;

    private static final int MAX_TIMER_REPAIR_REQUESTS = 4_096;

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private static final List<CustomerHeader> INITIAL_HEADERS_BY_HOME = IntStream.range(0, Topology.REGION_COUNT)
            .mapToObj(home -> CustomerHeader.newBuilder()
                    .setPlacement(Placement.newBuilder().setHome(home))
                    .build())
            .toList();

    private final RecordStore store;
    private final SteadyClock steadyClock;
    private final HybridClock hybridClock;
    private final IntSupplier journalRetentionSeconds;
    private final BooleanSupplier isSearchPending;
    private final WriteAgeWriter writeAgeWriter;
    private final JournalWriter journalWriter = new JournalWriter();
    private final ReplacedRecordWriter replacedRecordWriter = new ReplacedRecordWriter();
    private final Map<Digest, List<ChangeObserver>> observers = new HashMap<>();

    /** The number of keys of {@link #observers} by the low half of the digest. Each change searches this one array. */
    private final Long2IntOpenHashMap observedCounts = new Long2IntOpenHashMap();

    private final Map<Digest, Damage> damages = new HashMap<>();
    private final Map<Digest, OpenImport> imports = new HashMap<>();

    private final Map<Digest, PendingRewrite> rewrites = new HashMap<>();
    private final SequencedSet<Digest> timerRepairRequests = new LinkedHashSet<>();
    private final HeaderView storedHeader = new HeaderView();
    private long retainedBytes;
    private boolean hasNewRepair;
    private long firstCleanupMillis;

    private record OpenImport(int generation, RecordStore.Import records, boolean isDelta) {}

    public Customers(
            RecordStore store,
            SteadyClock steadyClock,
            HybridClock hybridClock,
            IntSupplier journalRetentionSeconds,
            BooleanSupplier storesWriteAges,
            BooleanSupplier isSearchPending) {
        writeAgeWriter = new WriteAgeWriter(storesWriteAges);
        this.isSearchPending = isSearchPending;
        this.journalRetentionSeconds = journalRetentionSeconds;
        this.store = store;
        this.steadyClock = steadyClock;
        this.hybridClock = hybridClock;
    }

    /** No link may expire before the search of a recovery has read it. */
    public boolean areWatermarksPaused() {
        return isSearchPending.getAsBoolean();
    }

    public static boolean isResident(CustomerHeader header) {
        return isResident(header.getPlacement());
    }

    public static boolean isResident(Placement placement) {
        return HeaderView.isResident(placement);
    }

    public static boolean isServed(Placement placement) {
        return HeaderView.isServed(placement);
    }

    /** Returns whether {@code record} has expired by the customer's watermark. */
    public static boolean isExpired(StoredRecord record, CustomerHeader header) {
        return isExpired(record, header.getWatermarkMillis());
    }

    static boolean isExpired(StoredRecord record, long watermarkMillis) {
        return record.getExpiresAtMillis() != 0 && record.getExpiresAtMillis() <= watermarkMillis;
    }

    static boolean isBefore(ByteString key, ByteString otherKey) {
        return ByteString.unsignedLexicographicalComparator().compare(key, otherKey) < 0;
    }

    /** Returns the least key that is greater than {@code key}. */
    static ByteString getSuccessor(ByteString key) {
        return key.concat(ZERO_BYTE);
    }

    public RecordStore getStore() {
        return store;
    }

    public SteadyClock getSteadyClock() {
        return steadyClock;
    }

    public HybridClock getHybridClock() {
        return hybridClock;
    }

    public WriteAgeWriter getWriteAgeWriter() {
        return writeAgeWriter;
    }

    public ReplacedRecordWriter getReplacedRecordWriter() {
        return replacedRecordWriter;
    }

    /** Returns the value for the changes that this shard proposes now, which is 0 unless the feed is enabled. */
    public int getJournalRetentionSeconds() {
        return journalRetentionSeconds.getAsInt();
    }

    /** Returns the header; for an unknown customer, one with sequence 0 that names the initial owner. The catalog always exists. */
    public CustomerHeader getHeader(Digest digest) {
        if (store.readHeader(digest.high(), digest.low(), storedHeader)) {
            return storedHeader.toMessage();
        }
        CustomerHeader initial = INITIAL_HEADERS_BY_HOME.get(digest.getInitialHome());
        return digest.isCatalog()
                ? initial.toBuilder()
                        .setPlacement(PlacementTransition.CREATE
                                .applyTo(initial.getPlacement().toBuilder())
                                .setPinned(true))
                        .build()
                : initial;
    }

    /** Copies the result of {@link #getHeader} to {@code target}. */
    public void readHeader(long digestHigh, long digestLow, HeaderView target) {
        if (!store.readHeader(digestHigh, digestLow, target)) {
            target.copyFrom(getHeader(new Digest(digestHigh, digestLow)));
        }
    }

    /** Returns the sequence number of {@link #getHeader}. */
    public long getSequence(Digest digest) {
        return store.readHeader(digest.high(), digest.low(), storedHeader) ? storedHeader.getSequence() : 0;
    }

    /** Reads about {@code maxBytes} of records from {@code fromKey} on as a trial, and returns their size. */
    public long tryScan(Digest digest, ByteString fromKey, long minVersion, long maxBytes) {
        return store.scanSlice(digest, fromKey, minVersion, maxBytes, _ -> true).scannedBytes();
    }

    /** Returns null unless this replica can import a delta. The header of a staged copy does not bound its versions. */
    public @Nullable DeltaBase findDeltaBase(Digest digest) {
        HeaderView header = readStoredHeader(digest);
        if (!isResident(header.getPlacement()) || !store.acceptsDelta(digest)) {
            return null;
        }
        return DeltaBase.newBuilder()
                .setSequence(header.getSequence())
                .setVersion(header.getVersion())
                .setGeneration(header.getGeneration())
                .build();
    }

    /** Returns whether this replica knows every key that has changed since {@code base}. */
    public boolean hasDelta(Digest digest, DeltaBase base) {
        return getHeader(digest).getGeneration() == base.getGeneration() && store.hasDelta(digest, base.getSequence());
    }

    public boolean isDamaged(Digest digest) {
        return store.isCustomerDamaged(digest);
    }

    /** Returns null if the customer is not damaged. */
    public @Nullable Damage findDamage(Digest digest) {
        return isDamaged(digest)
                ? damages.computeIfAbsent(
                        digest, _ -> new Damage(getHeader(digest).getSequence()))
                : null;
    }

    public @Nullable Damage findDamage(long digestHigh, long digestLow) {
        return store.isCustomerDamaged(digestHigh, digestLow) ? findDamage(new Digest(digestHigh, digestLow)) : null;
    }

    /** Returns the highest sequence number of a copy that this replica would not install. */
    public long getUselessSequence(Digest digest) {
        Damage damage = findDamage(digest);
        return damage == null ? getSequence(digest) : damage.getBaseSequence() - 1;
    }

    /** Counts those that the repair has noticed, which leaves out any of a partition that has left this shard. */
    public int countDamagedCustomers() {
        return damages.size();
    }

    public boolean isUnrepairable(Digest digest) {
        Damage damage = damages.get(digest);
        return damage != null && damage.isUnrepairable();
    }

    /** Lists at most {@code limit} quarantined or damaged customers from {@code first} to {@code last} inclusive, in digest order. */
    public List<Digest> listMarkedCustomers(Digest first, Digest last, int limit) {
        return Stream.concat(
                        store.getQuarantinedCustomers().subMap(first, true, last, true).keySet().stream()
                                .limit(limit),
                        store.listDamagedCustomers(first, last, limit).stream())
                .sorted()
                .distinct()
                .limit(limit)
                .toList();
    }

    /** Returns whether damaged records were replaced since the last call. Only a purge overwrites their bytes. */
    public boolean pollNewRepair() {
        boolean result = hasNewRepair;
        hasNewRepair = false;
        return result;
    }

    /** Returns the earliest {@link #computeCleanupMillis} of the headers that were stored since the last call, or 0. */
    public long pollFirstCleanupMillis() {
        long result = firstCleanupMillis;
        firstCleanupMillis = 0;
        return result;
    }

    /** Notes that the customer's header does not cover all deadlines of its records. The next scrub repeats a dropped request. */
    public void requestTimerRepair(Digest digest) {
        if (timerRepairRequests.size() < MAX_TIMER_REPAIR_REQUESTS) {
            timerRepairRequests.add(digest);
        }
    }

    public @Nullable Digest pollTimerRepairRequest() {
        return timerRepairRequests.isEmpty() ? null : timerRepairRequests.removeFirst();
    }

    /** Returns the wall time at which a record or the journal of an idle customer expires, or 0. */
    public static long computeCleanupMillis(HeaderView header) {
        long journalMillis = 0;
        if (header.getJournalExpiryMillis() != 0) {
            long remainingMillis = header.getJournalExpiryMillis() - header.getWatermarkMillis();
            // The watermark advances by a lower bound of the elapsed time.
            journalMillis = TimeUnit.MICROSECONDS.toMillis(header.getCommitTime())
                    + remainingMillis
                    + remainingMillis / 8
                    + JOURNAL_CLEANUP_DELAY_MILLIS;
        }
        return Deadlines.selectEarlier(Deadlines.decodeFirstDeadline(header.getFirstDeadlineMillis()), journalMillis);
    }

    /** See {@link ChangeObserver#isFull}. */
    public boolean hasFullExport(long digestHigh, long digestLow) {
        return observedCounts.containsKey(digestLow)
                && listObservers(new Digest(digestHigh, digestLow)).stream().anyMatch(ChangeObserver::isFull);
    }

    void removeObserver(Digest digest, ChangeObserver observer) {
        List<ChangeObserver> open = observers.get(digest);
        if (open != null && open.remove(observer) && open.isEmpty()) {
            observers.remove(digest);
            if (observedCounts.addTo(digest.low(), -1) == 1) {
                observedCounts.remove(digest.low());
            }
        }
    }

    <T extends PendingRewrite> T addRewrite(Digest digest, T rewrite) {
        rewrites.put(digest, addObserver(digest, rewrite));
        return rewrite;
    }

    public @Nullable PendingRewrite findRewrite(Digest digest) {
        return rewrites.get(digest);
    }

    void removeRewrite(Digest digest, PendingRewrite rewrite) {
        rewrites.remove(digest, rewrite);
        removeObserver(digest, rewrite);
    }

    /** The store allows one import per customer. */
    private boolean isRewriting(Digest digest) {
        PendingRewrite rewrite = rewrites.get(digest);
        return rewrite != null && rewrite.hasStarted();
    }

    public boolean hasImport(Digest digest) {
        return imports.containsKey(digest);
    }

    boolean beginImport(Digest digest, int generation) {
        discardImport(digest);
        if (generation < readStoredHeader(digest).getGeneration() || isRewriting(digest)) {
            return false;
        }
        imports.put(digest, new OpenImport(generation, store.beginImport(digest, generation), false));
        return true;
    }

    boolean beginDeltaImport(Digest digest, DeltaBase base) {
        discardImport(digest);
        if (base.getGeneration() != getHeader(digest).getGeneration()
                || !store.acceptsDelta(digest)
                || isRewriting(digest)) {
            return false;
        }
        imports.put(digest, new OpenImport(base.getGeneration(), store.beginDeltaImport(digest), true));
        return true;
    }

    boolean addToImport(Digest digest, RecordStore.SortedMutations mutations) {
        OpenImport open = imports.get(digest);
        if (open != null) {
            open.records().add(mutations);
        }
        return open != null && !(open.isDelta() && isDamaged(digest));
    }

    /** Adds {@code mutations} to the import of a purge, which starts if {@code staged} is null. Only {@link #apply} installs it. */
    RecordStore.Import stageRewrite(
            Digest digest, int generation, RecordStore.@Nullable Import staged, Slice mutations) {
        RecordStore.Import records = staged != null ? staged : store.beginImport(digest, generation);
        records.add(store.sortMutations(mutations));
        return records;
    }

    void discardImport(Digest digest) {
        OpenImport open = imports.remove(digest);
        if (open != null) {
            open.records().discard();
        }
    }

    void installImport(Digest digest, CustomerHeader header) {
        OpenImport open = imports.remove(digest);
        if (open == null || open.generation() != header.getGeneration()) {
            throw new IllegalStateException("customer " + digest + " has no import of the header's generation");
        }
        forgetRecords(digest);
        observeHeader(storedHeader.copyFrom(header));
        replacedRecordWriter.observeCopy(digest, header);
        open.records().install(header);
    }

    /**
     * Repairs a damaged customer with its import, a copy at {@code header} that is not ahead of this replica. Returns
     * false if the changes between the two are no longer known.
     */
    boolean tryInstallRepair(Digest digest, CustomerHeader header) {
        Damage damage = findDamage(digest);
        if (damage == null || header.getSequence() < damage.getBaseSequence()) {
            return false;
        }
        Placement marks = header.getPlacement();
        for (Change change : damage.listChangesAfter(header.getSequence())) {
            if (marks.hasIntactSequence()) {
                if (LossMarks.acceptsOtherRecords(marks, change)) {
                    return false;
                }
                marks = LossMarks.applyChange(marks, change);
            } else if (change.getHeader().hasPlacement()) {
                marks = change.getHeader().getPlacement();
            }
            Objects.requireNonNull(imports.get(digest)).records().add(change.getMutationsList());
        }
        CustomerHeader current = getHeader(digest);
        Placement placement =
                marks.hasIntactSequence() ? LossMarks.copyMarks(marks, current.getPlacement()) : current.getPlacement();
        CustomerHeader repaired = current.toBuilder().setPlacement(placement).build();
        installImport(digest, repaired);
        return true;
    }

    /** Advances to the header of a damaged peer. The records stay unless it erases them, but they no longer match it. */
    void adoptDamagedHeader(Digest digest, CustomerHeader header) {
        CustomerHeader previous = getHeader(digest);
        // The store cannot mark an unknown customer, so only a clearing change may skip its sequence numbers.
        boolean clears = previous.getSequence() == 0 || header.getGeneration() > previous.getGeneration();
        store.markCustomerDamaged(digest);
        apply(ChangeView.copyOf(Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(header)
                .setClear(clears)
                .build()));
        forgetRecords(digest);
        store.markCustomerDamaged(digest);
    }

    /** Like {@link #apply}, but also stores the journal record that {@code committed} asks for. */
    void applyWithJournal(HeaderView previous, ChangeView committed) {
        committed.getHeader().setJournalExpiryMillis(JournalWriter.computeExpiryMillis(previous, committed));
        if (committed.isClear() && !committed.hasMutations()) {
            // No leader would ever raise the deadline of a tombstone, so it would start every pass of the sweeper.
            committed.getHeader().setFirstDeadlineMillis(0);
        }
        if (committed.getJournalRetentionSeconds() == 0) {
            apply(committed);
        } else {
            if (isServed(committed.getHeader().getPlacement()) && JournalWriter.isReplacement(previous, committed)) {
                replacedRecordWriter.observeReplacement(
                        committed.getDigest(), committed.getHeader().getCommitTime());
            }
            apply(journalWriter.addRecord(previous, committed));
            journalWriter.clear();
        }
    }

    /** Applies {@code committed}, whose header has a placement. */
    void apply(ChangeView committed) {
        ChangeView change = ChangeSizes.isStorable(committed) ? committed : ChangeSizes.removeKeyDigests(committed);
        Digest digest = change.getDigest();
        HeaderView header = change.getHeader();
        if (change.rewritesRecords()) {
            installRewrite(change);
            return;
        } else if (change.isClear()) {
            forgetRecords(digest);
            OpenImport open = imports.get(digest);
            if (open != null && open.generation() < header.getGeneration()) {
                discardImport(digest);
            }
        } else {
            if (observedCounts.containsKey(change.getDigestLow())) {
                notifyObservers(digest, change.toMessage());
            }
            Damage damage = findDamage(digest);
            if (damage != null) {
                retainedBytes -= damage.getRetainedBytes();
                damage.retainChange(change.toMessage(), MAX_RETAINED_BYTES - retainedBytes);
                retainedBytes += damage.getRetainedBytes();
            }
        }
        observeHeader(header);
        store.apply(change);
    }

    /** Damaged records cannot be rewritten. They are erased too, and a peer's copy replaces them. */
    private void installRewrite(ChangeView change) {
        Digest digest = change.getDigest();
        CustomerHeader header = change.getHeader().toMessage();
        if (isDamaged(digest)) {
            adoptDamagedHeader(digest, header);
            return;
        }
        RecordStore.Import records =
                Objects.requireNonNull(rewrites.get(digest)).takeImport();
        records.add(change.toMessage().getMutationsList());
        forgetRecords(digest);
        observeHeader(change.getHeader());
        records.install(header);
    }

    private void observeHeader(HeaderView header) {
        steadyClock.observeReading(header.getClockReading());
        firstCleanupMillis = Deadlines.selectEarlier(firstCleanupMillis, computeCleanupMillis(header));
    }

    public void removeRange(Digest first, Digest last) {
        Predicate<Digest> inRange = digest -> digest.compareTo(first) >= 0 && digest.compareTo(last) <= 0;
        Stream.concat(observers.keySet().stream(), damages.keySet().stream())
                .filter(inRange)
                .sorted()
                .toList()
                .forEach(this::forgetRecords);
        imports.keySet().stream().filter(inRange).sorted().toList().forEach(this::discardImport);
        store.removeCustomers(first, last);
    }

    /** Like {@link #getHeader}, without an allocation. The result is valid until the next read of a header. */
    private HeaderView readStoredHeader(Digest digest) {
        readHeader(digest.high(), digest.low(), storedHeader);
        return storedHeader;
    }

    <T extends ChangeObserver> T addObserver(Digest digest, T observer) {
        if (!observers.containsKey(digest)) {
            observedCounts.addTo(digest.low(), 1);
        }
        observers.computeIfAbsent(digest, _ -> new ArrayList<>()).add(observer);
        return observer;
    }

    private void notifyObservers(Digest digest, Change change) {
        listObservers(digest).forEach(observer -> observer.observe(change));
    }

    private List<ChangeObserver> listObservers(Digest digest) {
        return List.copyOf(observers.getOrDefault(digest, List.of()));
    }

    /** Drops everything that was derived from the customer's records, which are being replaced. */
    private void forgetRecords(Digest digest) {
        if (observedCounts.containsKey(digest.low())) {
            listObservers(digest).forEach(ChangeObserver::close);
        }
        hasNewRepair |= isDamaged(digest);
        Damage damage = damages.remove(digest);
        if (damage != null) {
            retainedBytes -= damage.getRetainedBytes();
        }
    }
}
