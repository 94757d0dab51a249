package io.domicile.core.backup;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The customers of one partition who need a new snapshot. A crash can keep the erasure of a damaged history and lose the request for
 * its repair, so each start scans the headers.
 */
final class RepairQueue {
    /** A scan finds any further ones. */
    private static final int MAX_REPAIR_COUNT = 256;

    private static final int STEP_HEADER_COUNT = 4_096;

    private final Repository repository;
    private final HistorySalvager salvager;
    private final RecordStore store;
    private final Digest first;
    private final Digest last;
    private final TreeSet<Digest> digests = new TreeSet<>();

    /** Null if {@link #digests} omits no customer. */
    private @Nullable Digest scanPosition;

    /** The feed's list of postponed snapshots has omitted a customer. */
    private boolean hasOmittedCustomer;

    RepairQueue(Repository repository, HistorySalvager salvager, Digest first, Digest last) {
        this.salvager = salvager;
        this.repository = repository;
        this.first = first;
        this.last = last;
        store = repository.getStore();
        scanPosition = first;
    }

    /** Lists the repairs that a restart must request. */
    Collection<Digest> listDigests() {
        TreeSet<Digest> result = new TreeSet<>(digests);
        result.addAll(repository.listRepairsForRollback(first, last));
        return result;
    }

    /** Returns whether no customer can be waiting for a repair. */
    boolean isFinished() {
        return digests.isEmpty() && scanPosition == null;
    }

    void requestRepair(Digest digest) {
        if (digests.size() < MAX_REPAIR_COUNT) {
            digests.add(digest);
        } else if (!digests.contains(digest) && (scanPosition == null || digest.compareTo(scanPosition) < 0)) {
            scanPosition = digest;
        }
    }

    void noteOmittedCustomer() {
        hasOmittedCustomer = true;
    }

    /** Finds the omitted customers once the list has room for all that are still damaged on the nodes. */
    void observeWindow(FeedWindow window) {
        if (hasOmittedCustomer
                && window.hasDamagedCustomerCount()
                && window.getDamagedCustomerCount() <= Limits.MAX_POSTPONED_SNAPSHOTS) {
            hasOmittedCustomer = false;
            scanPosition = first;
        }
    }

    void addDamagedCustomers() {
        store.listDamagedCustomers(first, last, MAX_REPAIR_COUNT).forEach(this::requestRepair);
    }

    /** Skips the customers whose snapshot the feed has brought since the request, because another one would end their chain. Returns null while the next one awaits its salvage. */
    @Nullable
    Digest findNextDigest() {
        while (!digests.isEmpty()
                && !store.isCustomerDamaged(digests.first())
                && !repository.readHeader(digests.first()).needsSnapshot()) {
            digests.removeFirst();
        }
        Digest next = digests.isEmpty() ? null : digests.first();
        if (next != null && store.isCustomerDamaged(next) && !salvager.hasFailed(next)) {
            salvager.requestSalvage(next);
            return null;
        }
        return next;
    }

    void finishRepair(Digest digest) {
        digests.remove(digest);
    }

    void clearDigests() {
        digests.clear();
    }

    /** Requests the repairs of some customers whom the nodes of {@code incarnation} serve. Returns whether it has done a step. */
    boolean scanHeaders(int incarnation) {
        Digest start = scanPosition;
        if (start == null || digests.size() == MAX_REPAIR_COUNT) {
            return false;
        }
        scanPosition = null;
        List<Digest> candidates = new ArrayList<>();
        int[] visitedCount = {0};
        store.visitHeaders(start, (digest, header) -> {
            if (digest.compareTo(last) > 0 || digest.isCatalog()) {
                return false;
            } else if (visitedCount[0]++ == STEP_HEADER_COUNT) {
                scanPosition = digest;
                return false;
            }
            return StoredHeader.decodeHasOpenChain(header) || candidates.add(digest);
        });
        for (Digest digest : candidates) {
            StoredHeader header = store.isResident(digest) ? repository.readHeader(digest) : StoredHeader.UNKNOWN;
            if (header.needsSnapshot() && header.incarnation() == incarnation) {
                requestRepair(digest);
            }
        }
        return true;
    }
}
