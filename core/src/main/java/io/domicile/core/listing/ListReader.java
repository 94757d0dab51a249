package io.domicile.core.listing;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.time.LocalClock;
import io.domicile.core.transaction.TransactionKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerList;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the customers of a digest range from the applied state, for one step of the loop. It bypasses the record cache. */
final class ListReader {
    private static final long MAX_STEP_NANOS = 1_000_000;

    /** The customers whose ids are loaded together if they are not in memory. */
    private static final int BATCH_CUSTOMER_COUNT = 128;

    private static final int MAX_BATCH_COUNT = 32;
    private static final int CUSTOMERS_PER_CLOCK_READING = 16;

    /** Bounds the search for the id of a damaged customer, which passes its stored results first. */
    private static final int MAX_SALVAGED_RECORD_COUNT = 2_000;

    enum Outcome {
        /** The list covers at least the first digest. */
        LISTED,
        LOADING,

        /** The first customer is damaged here, and it is unknown whether another replica can repair it. */
        AWAITS_REPAIR
    }

    private final LocalClock clock;
    private final Customers customers;
    private final RecordStore store;
    private final HeaderView header = new HeaderView();

    ListReader(LocalClock clock, Customers customers) {
        this.clock = clock;
        this.customers = customers;
        store = customers.getStore();
    }

    /** Fills {@code list}. {@code loader} receives the reads of a batch, and returns whether they should run now. */
    Outcome readRange(
            Digest first, Digest last, ListCustomers request, Predicate<Runnable> loader, CustomerList.Builder list) {
        long startNanos = clock.getNowNanos();
        int visitedCount = 0;
        Digest next = first;
        for (int batchIndex = 0; batchIndex < MAX_BATCH_COUNT; batchIndex++) {
            List<Digest> batch = request.getQuarantinedOnly()
                    ? customers.listMarkedCustomers(next, last, BATCH_CUSTOMER_COUNT)
                    : listDigests(next, last);
            store.prefetchHeaders(LongArrayList.toList(batch.stream().mapToLong(Digest::high)));
            if (!loader.test(() -> tryReads(batch, request))) {
                return visitedCount == 0 ? Outcome.LOADING : Outcome.LISTED;
            }
            for (Digest digest : batch) {
                if (!tryAddCustomer(digest, request, list)) {
                    return visitedCount == 0 ? Outcome.AWAITS_REPAIR : Outcome.LISTED;
                }
                setLastDigest(list, digest);
                boolean readsClock = ++visitedCount % CUSTOMERS_PER_CLOCK_READING == 0;
                if (list.getEntriesCount() == request.getLimit()
                        || digest.equals(last)
                        || (readsClock && clock.getNowNanos() - startNanos >= MAX_STEP_NANOS)) {
                    return Outcome.LISTED;
                }
            }
            if (batch.size() < BATCH_CUSTOMER_COUNT) {
                setLastDigest(list, last);
                break;
            }
            next = batch.getLast().getSuccessor();
        }
        return Outcome.LISTED;
    }

    private List<Digest> listDigests(Digest first, Digest last) {
        return store.listCustomers(first, last, BATCH_CUSTOMER_COUNT).stream()
                .map(RecordStore.IndexEntry::digest)
                .toList();
    }

    private void tryReads(List<Digest> batch, ListCustomers request) {
        for (Digest digest : batch) {
            if (readSelectedHeader(digest, request) && !customers.isDamaged(digest)) {
                store.getRecord(digest, SystemKeys.CUSTOMER_ID);
                readVersion(digest);
            }
        }
    }

    /** Reads {@link #header}, and returns whether the customer may belong to the list. */
    private boolean readSelectedHeader(Digest digest, ListCustomers request) {
        customers.readHeader(digest.high(), digest.low(), header);
        return request.getQuarantinedOnly()
                ? Quarantine.isQuarantined(header.getPlacement())
                        || (Customers.isResident(header.getPlacement()) && customers.isDamaged(digest))
                : Customers.isResident(header.getPlacement())
                        || (request.hasDepartedAfterTime()
                                && Moves.mayHaveLeftAfter(header.getPlacement(), request.getDepartedAfterTime()));
    }

    /** Adds the customer if the request selects it. Returns false if only a repair or another replica can describe it. */
    private boolean tryAddCustomer(Digest digest, ListCustomers request, CustomerList.Builder list) {
        if (!readSelectedHeader(digest, request)) {
            return true;
        }
        long version = readVersion(digest);
        ByteString customerId = readCustomerId(digest);
        Set<QuarantineReason> reasons = Quarantine.getReasons(header.getPlacement());
        Damage damage = customers.findDamage(digest);
        if (damage != null && damage.isUnrepairable()) {
            reasons.add(QuarantineReason.QUARANTINE_REASON_DAMAGED);
        } else if (damage != null && (customerId.isEmpty() || request.getQuarantinedOnly())) {
            return false;
        }
        list.addEntries(CustomerListEntry.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setCustomerId(customerId)
                .setVersion(version)
                .setHome(header.getPlacement().getHome())
                .addAllQuarantineReasons(reasons));
        return true;
    }

    /**
     * A transaction across customers is acknowledged before its intents are resolved. An intent that writes raises the version of
     * {@link #header} whether it commits or aborts, so no other write gets that version.
     */
    private long readVersion(Digest digest) {
        Work work = header.getWork();
        try {
            StoredRecord intent =
                    work != null && work.hasIntent() ? store.getRecord(digest, TransactionKeys.INTENT) : null;
            boolean isWrite = intent != null
                    && Slice.copyOf(intent.getValue()).parseMessage(Change.parser()).getMutationsList().stream()
                            .anyMatch(mutation -> !SystemKeys.isSystemKey(mutation.getKey()));
            return header.getVersion() + (isWrite ? 1 : 0);
        } catch (DamagedCustomerException _) {
            return header.getVersion();
        }
    }

    /** Returns the empty string if the id is lost or unreadable. */
    private ByteString readCustomerId(Digest digest) {
        StoredRecord record;
        try {
            record = store.getRecord(digest, SystemKeys.CUSTOMER_ID);
        } catch (DamagedCustomerException _) {
            record = salvageCustomerId(digest);
        }
        return record == null ? ByteString.EMPTY : record.getValue();
    }

    private @Nullable StoredRecord salvageCustomerId(Digest digest) {
        StoredRecord[] lastRecord = {StoredRecord.getDefaultInstance()};
        int[] recordCount = {0};
        store.salvageRecords(digest, SystemKeys.CUSTOMER_ID, SystemKeys.END, record -> {
            lastRecord[0] = record;
            return ++recordCount[0] < MAX_SALVAGED_RECORD_COUNT;
        });
        return lastRecord[0].getKey().equals(SystemKeys.CUSTOMER_ID) ? lastRecord[0] : null;
    }

    private static void setLastDigest(CustomerList.Builder list, Digest digest) {
        list.setLastDigestHigh(digest.high()).setLastDigestLow(digest.low());
    }
}
