package io.domicile.core.transaction;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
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

    /** Returns the value of {@code Move.erased_links}. */
    public List<TransactionLink> selectLinks(RecordStore store, Digest digest) {
        try {
            store.scanRecords(
                    digest,
                    TransactionKeys.encodeLinkKey(minDecisionTime).toByteString(),
                    TransactionKeys.encodeLinkKey(Long.MAX_VALUE).toByteString(),
                    /* reverse= */ true,
                    record -> {
                        addLink(Slice.copyOf(record.getKey()), Slice.copyOf(record.getValue()));
                        return linksByTime.size() < MAX_SCANNED_COUNT;
                    });
        } catch (DamagedCustomerException _) {
            // An erasure needs no intact records.
        }
        List<TransactionLink> links = new ArrayList<>();
        Set<Digest> counterparts = new HashSet<>();
        int keptBytes = 0;
        for (TransactionLink link : linksByTime.descendingMap().values()) {
            if (keptBytes + link.getSerializedSize() <= MAX_KEPT_BYTES
                    && counterparts.addAll(Digest.joinHalves(link.getCounterpartDigestsList()))) {
                links.add(link);
                keptBytes += link.getSerializedSize();
            }
        }
        return links.reversed();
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
        LinkPage.Builder page = LinkPage.newBuilder().setIsErased(true);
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
