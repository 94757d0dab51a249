package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Placement;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds placements by id. Customers without moves share a few placements, which have odd ids and always stay in memory. Each other
 * placement belongs to one customer, and is evicted in about FIFO order. Its id is then reused.
 */
final class PlacementCache {
    static final int NO_ID = 0;

    /** The objects of a placement, and of each of its moves, take about this much heap beyond their encoding. */
    private static final int CACHE_BYTES_PER_PLACEMENT = 512;

    private static final int MAX_SHARED_PLACEMENTS = 4096;
    private static final int RECENT_SLOT_COUNT = 64;

    /** Bounds the unsaved placements that one addition passes. A second one makes up for earlier additions that evicted none. */
    private static final int MAX_SKIPPED_PLACEMENTS = 2;

    private record OwnedPlacement(Digest owner, Placement placement, int chargedBytes) {}

    private final CustomerIndex index;
    private final long capacityBytes;
    private final List<Placement> sharedPlacements = new ArrayList<>();
    private final Map<Placement, Integer> sharedIds = new HashMap<>();
    private final HandleTable<OwnedPlacement> ownedPlacements = new HandleTable<>();
    private final @Nullable Placement[] recentPlacements = new Placement[RECENT_SLOT_COUNT];
    private final int[] recentIds = new int[RECENT_SLOT_COUNT];
    private int lastEvictedHandle = -1;
    private long chargedBytes;

    PlacementCache(long capacityBytes, CustomerIndex index) {
        this.capacityBytes = capacityBytes;
        this.index = index;
    }

    /** Returns null for {@link #NO_ID}, or if the placement of the customer with the digest was evicted. */
    @Nullable
    Placement findPlacement(int id, long digestHigh, long digestLow) {
        if (isShared(id)) {
            return sharedPlacements.get(id / 2);
        }
        OwnedPlacement owned = id == NO_ID ? null : ownedPlacements.findObject(getHandle(id));
        return owned != null && owned.owner.high() == digestHigh && owned.owner.low() == digestLow
                ? owned.placement
                : null;
    }

    /** Returns the id of a placement that customers share, or else {@link #NO_ID}. */
    int findSharedId(Placement placement) {
        return isShareable(placement) ? findRecentSharedId(placement) : NO_ID;
    }

    /** Returns the placement's id. The customer has no other placement here. */
    int addPlacement(Digest owner, Placement placement) {
        int sharedId = findSharedId(placement);
        if (sharedId != NO_ID) {
            return sharedId;
        }
        int byteCount = placement.getSerializedSize() + CACHE_BYTES_PER_PLACEMENT * (1 + placement.getMovesCount());
        int handle = ownedPlacements.addObject(new OwnedPlacement(owner, placement, byteCount));
        chargedBytes += byteCount;
        evictPlacements();
        return 2 * (handle + 1);
    }

    void removePlacement(int id, Digest owner) {
        OwnedPlacement owned = id == NO_ID || isShared(id) ? null : ownedPlacements.findObject(getHandle(id));
        if (owned != null && owned.owner.equals(owner)) {
            removeOwnedPlacement(getHandle(id), owned);
        }
    }

    /** An open and a merge pass few objects many times, and comparing their fields would take longer than the rest of an addition. */
    @SuppressWarnings("ReferenceEquality")
    private int findRecentSharedId(Placement placement) {
        int slot = HashCommon.mix(placement.hashCode()) & (RECENT_SLOT_COUNT - 1);
        if (recentPlacements[slot] != placement) {
            recentIds[slot] = findOrAddSharedId(placement);
            recentPlacements[slot] = recentIds[slot] == NO_ID ? null : placement;
        }
        return recentIds[slot];
    }

    private int findOrAddSharedId(Placement placement) {
        int id = sharedIds.getOrDefault(placement, NO_ID);
        if (id == NO_ID
                && sharedPlacements.size()
                        < Math.min(capacityBytes / CACHE_BYTES_PER_PLACEMENT, MAX_SHARED_PLACEMENTS)) {
            id = 2 * sharedPlacements.size() + 1;
            sharedPlacements.add(placement);
            sharedIds.put(placement, id);
        }
        return id;
    }

    private void evictPlacements() {
        int skippedCount = 0;
        while (chargedBytes > capacityBytes && skippedCount < MAX_SKIPPED_PLACEMENTS) {
            lastEvictedHandle = (lastEvictedHandle + 1) % ownedPlacements.getHandleLimit();
            OwnedPlacement owned = ownedPlacements.findObject(lastEvictedHandle);
            if (owned != null && isUnsaved(owned.owner)) {
                skippedCount++;
            } else if (owned != null) {
                removeOwnedPlacement(lastEvictedHandle, owned);
            }
        }
    }

    private boolean isUnsaved(Digest digest) {
        Customer customer = index.findLoaded(digest);
        return customer != null && (customer.hasPendingChanges() || customer.flushing != null);
    }

    private void removeOwnedPlacement(int handle, OwnedPlacement owned) {
        chargedBytes -= owned.chargedBytes;
        ownedPlacements.removeObject(handle);
    }

    private static boolean isShared(int id) {
        return (id & 1) != 0;
    }

    private static int getHandle(int id) {
        return id / 2 - 1;
    }

    private static boolean isShareable(Placement placement) {
        return placement.getMovesCount() == 0
                && placement.getStream() == 0
                && !placement.hasCreation()
                && !placement.hasRepositoryState();
    }
}
