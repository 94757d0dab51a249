package io.domicile.core.transaction;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Reads the links that a customer's transactions have left before the last recovery, or in another stay. */
public final class LinkReader {
    private static final int MAX_LINKS_PER_PAGE = 512;
    private static final int MAX_DIGEST_HALVES_PER_PART = 14;

    static final Slice HORIZON_KEY = TransactionKeys.encodeLinkKey(0);

    private final RecordStore store;
    private final Incarnations incarnations;
    private final ScanView scan = new ScanView();

    public LinkReader(RecordStore store, Incarnations incarnations) {
        this.store = store;
        this.incarnations = incarnations;
        scan.getPrefix().wrap(TransactionKeys.LINK_PREFIX.toByteArray());
    }

    /** Returns the link horizon of a customer with {@code watermarkMillis}, who has no links up to the hybrid {@code time}. */
    public static StoredRecord createHorizon(long time, long watermarkMillis) {
        return createHorizon(time, watermarkMillis, 0);
    }

    /** Like {@link #createHorizon(long, long)}, for a customer who may also lack open decisions up to {@code lostDecisionsTime}. */
    public static StoredRecord createHorizon(long time, long watermarkMillis, long lostDecisionsTime) {
        return StoredRecord.newBuilder()
                .setKey(HORIZON_KEY.toByteString())
                .setValue(TransactionLink.newBuilder()
                        .setDecisionTime(time)
                        .setLostDecisionsTime(lostDecisionsTime)
                        .build()
                        .toByteString())
                .setExpiresAtMillis(watermarkMillis + Limits.LINK_RETENTION_MILLIS)
                .build();
    }

    /** Returns the link by which a search finds the counterparts of {@code part} whose restores a recovery has lost. */
    public static StoredRecord createRestoreLink(CustomerHeader header, int incarnation, RestoreRecords part) {
        return StoredRecord.newBuilder()
                .setKey(TransactionKeys.encodeLinkKey(header.getCommitTime()).toByteString())
                .setValue(TransactionLink.newBuilder()
                        .setIsRestore(true)
                        .setNonce(part.getCommandNonce())
                        .addAllCounterpartDigests(part.getCounterpartDigestsList())
                        .setGeneration(header.getGeneration())
                        .setIncarnation(incarnation)
                        .build()
                        .toByteString())
                .setVersion(header.getVersion())
                .setExpiresAtMillis(header.getWatermarkMillis() + Limits.LINK_RETENTION_MILLIS)
                .build();
    }

    /** Returns whether the resident with {@code header} has a link of its present stay, or a horizon, which can hide one. */
    public static boolean mayHaveLinkOfStay(RecordStore store, Digest digest, CustomerHeader header) {
        boolean[] hasLink = {store.getRecord(digest, HORIZON_KEY.toByteString()) != null};
        store.scanRecords(
                digest,
                HORIZON_KEY.toByteString(),
                TransactionKeys.encodeLinkKey(Long.MAX_VALUE).toByteString(),
                /* reverse= */ true,
                newest -> {
                    hasLink[0] |= Slice.copyOf(newest.getValue())
                                    .parseMessage(TransactionLink.parser())
                                    .getGeneration()
                            >= Moves.getArrivalGeneration(header);
                    return false;
                });
        return hasLink[0];
    }

    /** Returns the time up to which a restore or a seed has removed the customer's links, or 0. */
    long readHorizon(Digest digest) {
        return readLink(digest, HORIZON_KEY).getDecisionTime();
    }

    /** Returns whether the customer has applied its part of the transaction or the restore of {@code expected}. */
    public boolean hasPart(Digest digest, TransactionLink expected) {
        if (expected.getIsRestore()) {
            StoredRecord history = store.getRecord(digest, SystemKeys.RESTORES);
            return history != null
                    && UndoneWrites.hasRestoreOfCommand(Slice.copyOf(history.getValue()), expected.getNonce());
        }
        TransactionLink stored = readLink(digest, TransactionKeys.encodeLinkKey(expected.getDecisionTime()));
        return stored.getCounterpartDigestsCount() > 0 && stored.getNonce() == expected.getNonce();
    }

    private TransactionLink readLink(Digest digest, Slice key) {
        RecordView record = new RecordView();
        return store.readRecord(digest.high(), digest.low(), key, record)
                ? record.getValue().parseMessage(TransactionLink.parser())
                : TransactionLink.getDefaultInstance();
    }

    /** Like {@link #readPage}, for another jurisdiction, which recognizes its own stays by the generations. */
    public @Nullable LinkPage readAllStays(Digest digest, long afterTime) {
        return readPage(digest, Integer.MAX_VALUE, afterTime);
    }

    boolean isFromEarlierIncarnation(int incarnation) {
        return incarnation < incarnations.getCurrent();
    }

    /** Returns the next links after {@code afterTime}, or null if the call must be repeated. */
    @Nullable
    LinkPage readPage(Digest digest, int arrivalGeneration, long afterTime) {
        LinkPage.Builder page = LinkPage.newBuilder();
        int[] visitCount = {0};
        scan.getAfterKey().wrap(TransactionKeys.encodeLinkKey(afterTime));
        RecordStore.ScanStatus status = store.scanPrefix(digest.high(), digest.low(), scan, stored -> {
            TransactionLink link = stored.getValue().parseMessage(TransactionLink.parser());
            page.setNextAfterTime(TransactionKeys.decodeLinkKey(stored.getKey()));
            // A purge raises the generation during a stay.
            boolean isFromOtherStay = link.getGeneration() < arrivalGeneration;
            if (!isFromOtherStay && !isFromEarlierIncarnation(link.getIncarnation())) {
                return false;
            }
            page.addLinks(link.toBuilder()
                    .clearIncarnation()
                    .setDecisionTime(page.getNextAfterTime())
                    .setIsFromOtherStay(isFromOtherStay));
            // The link of a restore counts as several, since it can have more counterparts than that of a transaction.
            visitCount[0] += Math.max(1, Math.ceilDiv(link.getCounterpartDigestsCount(), MAX_DIGEST_HALVES_PER_PART));
            return visitCount[0] < MAX_LINKS_PER_PAGE;
        });
        if (status == RecordStore.ScanStatus.COMPLETE && visitCount[0] < MAX_LINKS_PER_PAGE) {
            page.clearNextAfterTime();
        }
        return status == RecordStore.ScanStatus.INTERRUPTED ? null : page.build();
    }
}
