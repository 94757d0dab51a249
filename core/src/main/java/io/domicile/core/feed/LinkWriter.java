package io.domicile.core.feed;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Moves;
import io.domicile.core.transaction.TransactionKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Adds the links of transactions across customers to the events for a backup. {@code header} is that of the current customer. */
record LinkWriter(RecordStore store, HeaderView header) {
    /** Returns {@code backedUpKey}, which is from {@code key} on, unless a link can lie between them. */
    static @Nullable ByteString findNextKey(ByteString key, @Nullable ByteString backedUpKey) {
        if (key.startsWith(TransactionKeys.LINK_PREFIX)) {
            return key;
        }
        return precedesLastLink(key) ? TransactionKeys.LINK_PREFIX : backedUpKey;
    }

    static boolean precedesLastLink(@Nullable ByteString key) {
        return key != null
                && (key.startsWith(TransactionKeys.LINK_PREFIX)
                        || ByteString.unsignedLexicographicalComparator().compare(key, TransactionKeys.LINK_PREFIX)
                                < 0);
    }

    /** Adds the link of the committed part of {@code change}, unless there is none, or it has expired. */
    void addLinkOfChange(Digest digest, ChangeEvent.Builder change) {
        TransactionLink link = change.hasCommittedPart()
                ? findLink(digest, change.getCommittedPart().getDecisionTime())
                : null;
        if (link != null
                && link.getNonce()
                        == change.getCommittedPart().getTransactionId().getNonce()) {
            change.addLinksBuilder().setLink(link);
        }
    }

    /** Returns false if {@code record} is no link. It omits those of earlier stays and of restores. */
    boolean tryAddLink(RecordView record, ChangeEvent.Builder snapshot) {
        if (!record.getKey().toByteString().startsWith(TransactionKeys.LINK_PREFIX)) {
            return false;
        }
        long decisionTime = TransactionKeys.decodeLinkKey(record.getKey());
        TransactionLink link = record.getValue().parseMessage(TransactionLink.parser());
        if (decisionTime != 0 && !link.getIsRestore() && link.getGeneration() >= Moves.getArrivalGeneration(header)) {
            // A link has the version after that of its part.
            snapshot.addLinksBuilder()
                    .setLink(link.toBuilder().setDecisionTime(decisionTime))
                    .setVersion(record.getVersion() - 1);
        }
        return true;
    }

    /** Returns the time after which the customer has the link of every part. The record of time 0 is its link horizon. */
    long findLinksAfterTime(Digest digest) {
        TransactionLink horizon = findLink(digest, 0);
        return Math.max(
                horizon == null ? 0 : horizon.getDecisionTime(),
                header.getCommitTime() - Limits.MIN_LINK_LIFETIME_MICROS);
    }

    private @Nullable TransactionLink findLink(Digest digest, long decisionTime) {
        StoredRecord record = store.getRecord(
                digest, TransactionKeys.encodeLinkKey(decisionTime).toByteString());
        return record == null ? null : Slice.copyOf(record.getValue()).parseMessage(TransactionLink.parser());
    }
}
