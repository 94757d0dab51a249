package io.domicile.core.feed;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerChangePage;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Answers {@code ReadCustomerChanges} from the applied state of a served customer. */
public final class CustomerChangeReader {
    private final LocalShard localShard;
    private final RecordStore store;
    private final JournalReader journal;
    private final long maxPageBytes;
    private final HeaderView header = new HeaderView();

    public CustomerChangeReader(LocalShard localShard, ShardSettings settings, RecordStore store) {
        this.localShard = localShard;
        this.store = store;
        journal = new JournalReader(store);
        maxPageBytes = settings.getFeedPageBytes();
    }

    /** It has no effects, so it also serves as a trial. */
    public Response.Builder readChanges(Request request) {
        if (localShard.getJurisdiction().feedRetentionSeconds() == 0) {
            return FeedService.reportDisabled(localShard.getJurisdiction().name());
        }
        Digest digest = Requests.getDigest(request);
        long afterVersion = request.getReadCustomerChanges().getAfterVersion();
        CustomerChangePage.Builder page = CustomerChangePage.newBuilder().setVersion(afterVersion);
        if (store.readHeader(digest.high(), digest.low(), header) && header.getVersion() > afterVersion) {
            JournalReader.Entry first = findFirstEntry(digest, afterVersion);
            if (first == null) {
                page.setHasGap(true).setVersion(header.getVersion());
            } else {
                page.setHasGap(!first.isCreation()
                        && (first.record().getKind() != JournalKind.JOURNAL_KIND_CHANGE
                                || first.getPreviousVersion() > afterVersion));
                addEvents(digest, first.time(), page);
            }
        }
        return Response.newBuilder().setCustomerChangePage(page);
    }

    /** The page ends before a break in the journal, so that the next one reports it. */
    private void addEvents(Digest digest, long firstTime, CustomerChangePage.Builder page) {
        ByteString customerId = journal.readCustomerId(digest, /* fillsCache= */ true);
        long[] knownTime = {firstTime};
        long[] pageBytes = {0};
        journal.visitEntries(digest, firstTime - 1, entry -> {
            if (entry.time() != firstTime && !entry.followsTime(knownTime[0])) {
                return false;
            }
            if (entry.record().getMutationsCount() > 0) {
                page.addEvents(entry.toEvent(digest, customerId));
            }
            page.setVersion(entry.record().getVersion());
            knownTime[0] = entry.time();
            pageBytes[0] += entry.sizeBytes();
            return pageBytes[0] < maxPageBytes;
        });
        page.setHasMore(page.getVersion() < header.getVersion());
    }

    /** Finds the first unexpired entry above {@code afterVersion} by a binary search of the times. */
    private JournalReader.@Nullable Entry findFirstEntry(Digest digest, long afterVersion) {
        JournalReader.Entry first = null;
        // No entry up to lowTime qualifies, and none lies between highTime and first.
        long lowTime = 0;
        long highTime = header.getCommitTime();
        while (lowTime < highTime) {
            long middleTime = lowTime == 0 ? 0 : lowTime + (highTime - lowTime) / 2;
            JournalReader.Entry entry = journal.findEntry(digest, middleTime);
            if (entry != null && (entry.record().getVersion() <= afterVersion || entry.isExpired(header))) {
                lowTime = entry.time();
            } else if (entry != null && entry.followsTime(middleTime)) {
                first = entry;
                highTime = entry.record().getPreviousTime();
            } else {
                first = entry;
                highTime = middleTime;
            }
        }
        return first;
    }
}
