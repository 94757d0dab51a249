package io.domicile.core.transaction;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Moves;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The links that a tombstone keeps after an erasure, because each can be the only trace of a part that a later recovery loses. One
 * link per counterpart suffices: a state that has a part also has all earlier ones.
 */
public final class ErasedLinks {
    /** Every entry of the erasure has the links, also on a full disk. */
    private static final int MAX_KEPT_BYTES = 2 << 10;

    private static final int MAX_SCANNED_COUNT = 1_024;

    private final NavigableMap<Long, TransactionLink> linksByTime = new TreeMap<>();
    private final long minDecisionTime;
    private long oldestScannedTime;

    /** Collects the links of a customer who is erased at the hybrid {@code erasureTime}. */
    public ErasedLinks(long erasureTime) {
        minDecisionTime = Math.max(1, erasureTime - Limits.MIN_LINK_LIFETIME_MICROS);
    }

    /** Adds {@code record}, which the store does not have yet, if it is a link. */
    public void addPendingRecord(RecordView record) {
        if (!record.isDeleted() && record.getKey().toByteString().startsWith(TransactionKeys.LINK_PREFIX)) {
            addLink(record.getKey(), record.getValue());
        }
    }

    /**
     * Adds the links to the {@code change} that commits the erasure, and records which links and decisions it drops.
     *
     * @param lastTime the commit time of the customer's previous change
     * @param hasHorizons feature level 3 is active
     */
    public void keepLinks(RecordStore store, Digest digest, long lastTime, boolean hasHorizons, Change.Builder change) {
        long lostTime = readLinks(store, digest) ? 0 : lastTime;
        if (linksByTime.size() >= MAX_SCANNED_COUNT) {
            lostTime = Math.max(lostTime, oldestScannedTime - 1);
        }
        List<TransactionLink> links = new ArrayList<>();
        Set<Digest> keptCounterparts = new HashSet<>();
        int keptBytes = 0;
        for (TransactionLink link : linksByTime.descendingMap().values()) {
            List<Digest> counterparts = Digest.joinHalves(link.getCounterpartDigestsList());
            if (keptCounterparts.containsAll(counterparts)) {
                continue;
            } else if (keptBytes + link.getSerializedSize() > MAX_KEPT_BYTES) {
                lostTime = Math.max(lostTime, link.getDecisionTime());
                continue;
            }
            keptCounterparts.addAll(counterparts);
            links.add(link);
            keptBytes += link.getSerializedSize();
        }
        Placement.Builder placement = change.getHeaderBuilder().getPlacementBuilder();
        placement.getMovesBuilderList().getLast().addAllErasedLinks(links.reversed());
        if (hasHorizons) {
            EvidenceHorizons.recordLostLinks(placement, lostTime);
            // Only a damaged customer, or one whose erasure a recovery repeats, is erased with open decisions.
            boolean hasDecisions = change.getHeaderBuilder().getWork().getOpenDecisionCount() > 0;
            EvidenceHorizons.recordLostDecisions(placement, hasDecisions ? lastTime : 0);
        }
    }

    /** Returns false if some links may be unreadable. An erasure needs no intact records. */
    private boolean readLinks(RecordStore store, Digest digest) {
        ByteString firstKey = TransactionKeys.encodeLinkKey(minDecisionTime).toByteString();
        Predicate<StoredRecord> visitor = record -> {
            Slice key = Slice.copyOf(record.getKey());
            addLink(key, Slice.copyOf(record.getValue()));
            oldestScannedTime = TransactionKeys.decodeLinkKey(key);
            return linksByTime.size() < MAX_SCANNED_COUNT;
        };
        try {
            store.scanRecords(digest, firstKey, TransactionKeys.LINK_END, /* reverse= */ true, visitor);
            return true;
        } catch (DamagedCustomerException _) {
            return store.salvageRecords(digest, firstKey, TransactionKeys.LINK_END, visitor);
        }
    }

    private void addLink(Slice key, Slice value) {
        long decisionTime = TransactionKeys.decodeLinkKey(key);
        if (decisionTime >= minDecisionTime) {
            linksByTime.put(
                    decisionTime,
                    value.parseMessage(TransactionLink.parser()).toBuilder()
                            .setDecisionTime(decisionTime)
                            .build());
        }
    }

    /** Makes {@code change}, which finishes {@code move}, schedule the removal of its links, if it has any. */
    public static void scheduleExpiry(Change.Builder change, Move move) {
        if (move.getErasedLinksCount() > 0) {
            long newestTime = move.getErasedLinksList().getLast().getDecisionTime();
            change.getHeaderBuilder()
                    .setFirstDeadlineMillis(TimeUnit.MICROSECONDS.toMillis(newestTime) + Limits.LINK_RETENTION_MILLIS);
        }
    }

    /** Returns {@code placement} without the links of its erasure. */
    public static Placement removeLinks(Placement placement) {
        if (!placement.getErased()) {
            return placement;
        }
        Placement.Builder result = placement.toBuilder();
        result.getMovesBuilderList().forEach(Move.Builder::clearErasedLinks);
        return result.build();
    }

    /** Like {@link LinkReader#readAllStays}, for the {@code placement} of an erased customer. */
    public static LinkPage readAllStays(Placement placement, long afterTime) {
        return readPage(placement, afterTime, Integer.MAX_VALUE, 0).toBuilder()
                .setLastArrivalAttempt(getErasure(placement).getArrivalAttempt())
                .build();
    }

    /** Like {@link LinkReader#readPage}, for the {@code placement} of a customer who was erased here. */
    static LinkPage readPage(Placement placement, long afterTime, int incarnation) {
        return readPage(placement, afterTime, getErasure(placement).getArrivalAttempt(), incarnation);
    }

    private static LinkPage readPage(Placement placement, long afterTime, int arrivalAttempt, int incarnation) {
        LinkPage.Builder page = LinkPage.newBuilder()
                .setIsErased(true)
                .setIsIncomplete(EvidenceHorizons.mayLackLinks(placement, afterTime));
        for (TransactionLink link : getErasure(placement).getErasedLinksList()) {
            boolean isFromOtherStay = link.getGeneration() < arrivalAttempt;
            if (link.getDecisionTime() > afterTime && (isFromOtherStay || link.getIncarnation() < incarnation)) {
                page.addLinks(link.toBuilder().clearIncarnation().setIsFromOtherStay(isFromOtherStay));
            }
        }
        return page.build();
    }

    private static Move getErasure(Placement placement) {
        return Objects.requireNonNullElse(Moves.findLastDeparture(placement), Move.getDefaultInstance());
    }
}
