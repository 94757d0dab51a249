package io.domicile.core.transaction;

import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Reads the links that a customer's transactions have left before the last recovery. */
final class LinkReader {
    private static final int MAX_LINKS_PER_PAGE = 512;

    private final RecordStore store;
    private final Incarnations incarnations;
    private final ScanView scan = new ScanView();

    LinkReader(RecordStore store, Incarnations incarnations) {
        this.store = store;
        this.incarnations = incarnations;
        scan.getPrefix().wrap(TransactionKeys.LINK_PREFIX.toByteArray());
    }

    boolean isFromEarlierIncarnation(int incarnation) {
        return incarnation < incarnations.getCurrent();
    }

    /** Returns the next links of {@code generation} after {@code afterTime}, or null if the call must be repeated. */
    @Nullable
    LinkPage readPage(Digest digest, int arrivalGeneration, long afterTime) {
        LinkPage.Builder page = LinkPage.newBuilder();
        int[] visitCount = {0};
        scan.getAfterKey().wrap(TransactionKeys.encodeLinkKey(afterTime));
        RecordStore.ScanStatus status = store.scanPrefix(digest.high(), digest.low(), scan, stored -> {
            TransactionLink link = stored.getValue().parseMessage(TransactionLink.parser());
            page.setNextAfterTime(TransactionKeys.decodeLinkKey(stored.getKey()));
            // A purge raises the generation during a stay.
            if (link.getGeneration() >= arrivalGeneration) {
                if (!isFromEarlierIncarnation(link.getIncarnation())) {
                    return false;
                }
                page.addLinks(link.toBuilder().setDecisionTime(page.getNextAfterTime()));
            }
            return ++visitCount[0] < MAX_LINKS_PER_PAGE;
        });
        if (status == RecordStore.ScanStatus.COMPLETE && visitCount[0] < MAX_LINKS_PER_PAGE) {
            page.clearNextAfterTime();
        }
        return status == RecordStore.ScanStatus.INTERRUPTED ? null : page.build();
    }
}
