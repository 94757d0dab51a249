package io.domicile.core.move;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.transaction.TransactionKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.protocol.wire.UnreadLink;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the links that an erasure removes before every backup agent has read the other parts of their transactions. An agent stores
 * an erasure ahead of its position in the feed, so a seed needs them to find the residents who lack their part.
 */
final class UnreadLinks {
    private static final int MAX_COUNTERPART_COUNT = 256;
    private static final int MAX_LINK_COUNT = 2_048;
    private static final Digest ANY_DIGEST = new Digest(0, 0);

    private final Map<Digest, Long> timesByCounterpart = new TreeMap<>();
    private int linkCount;

    private UnreadLinks() {}

    /** Lists the counterparts of the links after {@code restorePoint}. Beyond the limits, or if some may be missing, one link without a digest replaces them. */
    static List<UnreadLink> listLinks(RecordStore store, OwnedCustomer customer, long restorePoint) {
        UnreadLinks links = new UnreadLinks();
        Slice firstKey = TransactionKeys.encodeLinkKey(restorePoint + 1);
        customer.visitPendingMutations(links::addLink);
        boolean mayLackLinks = EvidenceHorizons.mayLackLinks(customer.getPlacement(), restorePoint);
        try {
            store.scanSlice(customer.getDigest(), firstKey.toByteString(), 0, Long.MAX_VALUE, links::addLink);
        } catch (DamagedCustomerException _) {
            // An erasure needs no intact records.
            boolean isReadable = store.salvageRecords(
                    customer.getDigest(),
                    firstKey.toByteString(),
                    TransactionKeys.LINK_END,
                    record -> links.addLink(Slice.copyOf(record.getKey()), Slice.copyOf(record.getValue())));
            mayLackLinks |= !isReadable && customer.readLastCommitTime() > restorePoint;
        }
        Map<Digest, Long> times = mayLackLinks || links.exceedsLimits()
                ? Map.of(ANY_DIGEST, customer.getNextHeader().getCommitTime())
                : links.timesByCounterpart;
        return times.entrySet().stream()
                .map(entry -> UnreadLink.newBuilder()
                        .setDigestHigh(entry.getKey().high())
                        .setDigestLow(entry.getKey().low())
                        .setDecisionTime(entry.getValue())
                        .build())
                .toList();
    }

    private boolean addLink(RecordView record) {
        return addLink(record.getKey(), record.getValue());
    }

    /** Returns whether {@code key} is that of a link, and there is room for more. */
    private boolean addLink(Slice key, Slice value) {
        if (exceedsLimits() || !key.toByteString().startsWith(TransactionKeys.LINK_PREFIX)) {
            return false;
        }
        linkCount++;
        long decisionTime = TransactionKeys.decodeLinkKey(key);
        Digest.joinHalves(value.parseMessage(TransactionLink.parser()).getCounterpartDigestsList())
                .forEach(digest -> timesByCounterpart.merge(digest, decisionTime, Math::max));
        return true;
    }

    private boolean exceedsLimits() {
        return linkCount > MAX_LINK_COUNT || timesByCounterpart.size() > MAX_COUNTERPART_COUNT;
    }
}
