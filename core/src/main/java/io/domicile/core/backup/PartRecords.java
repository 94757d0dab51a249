package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupPart;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The format of what a repository knows about a customer's parts of transactions across customers. It is only digests and times, so a
 * purge keeps it. Release 0.4.0 reads none of it, and cleans the records like any {@link Versions}.
 */
final class PartRecords {
    /** The prefix of the links that snapshots have brought, by decision time. */
    static final ByteString LINKS = ByteString.copyFrom(new byte[] {'d', 0, 0});

    /** The prefix of the periods of which {@link #LINKS} has every part, by end. */
    static final ByteString LINK_PERIODS = ByteString.copyFrom(new byte[] {'e', 0, 0});

    /** Likewise for {@link Versions#WRITES}. A chain is such a period too. */
    static final ByteString WRITE_PERIODS = ByteString.copyFrom(new byte[] {'f', 0, 0});

    /** No record of these describes a time after its stamp. */
    static final Set<ByteString> PREFIXES = Set.of(LINKS, LINK_PERIODS, WRITE_PERIODS);

    /** The decision times above {@code afterTime} and up to {@code endTime}. */
    record Period(long afterTime, long endTime) {
        boolean containsTime(long time) {
            return afterTime < time && time <= endTime;
        }
    }

    private PartRecords() {}

    /** Returns whether {@code key}, which is not {@link Versions#CHAINS}, has one of these prefixes or {@link Versions#WRITES}. */
    static boolean isPartKey(Slice key) {
        return Byte.compareUnsigned(key.getByte(0), Versions.FIRST_RECORD.byteAt(0)) < 0;
    }

    /** Returns the entry of {@code change} under {@link Versions#WRITES}. Its counterparts follow the decision time if they are known. */
    static StoredRecord encodeWrite(ChangeEvent change, Stamp stamp, CustomerHeader presentHeader) {
        StoredRecord write = Versions.encodeWrite(change, stamp);
        long decisionTime = change.getCommittedPart().getDecisionTime();
        // The only part that writes has no link, unless the idempotency key is in another part.
        boolean needsNoLink = change.hasCommittedPart()
                && change.getCommittedPart().getPartCount() <= 1
                && decisionTime > presentHeader.getCommitTime() - Limits.MIN_LINK_LIFETIME_MICROS;
        return change.getLinksCount() > 0 || needsNoLink
                ? write.toBuilder()
                        .setValue(write.getValue()
                                .concat(encodePart(
                                        decisionTime,
                                        change.getLinksCount() > 0
                                                ? change.getLinks(0).getLink()
                                                : TransactionLink.getDefaultInstance())))
                        .build()
                : write;
    }

    /** Returns the part of an entry under {@link Versions#WRITES}, or null if its counterparts are unknown, or if it is no part. */
    static @Nullable BackupPart decodeWrite(StoredRecord write) {
        return write.getValue().size() > Long.BYTES
                ? decodePart(write.getValue().substring(Long.BYTES))
                : null;
    }

    static StoredRecord encodeLink(TransactionLink link, long version, int incarnation) {
        return StoredRecord.newBuilder()
                .setKey(Versions.createKey(LINKS, new Stamp(incarnation, link.getDecisionTime())))
                .setVersion(version << 1)
                .setValue(encodePart(link.getDecisionTime(), link))
                .build();
    }

    static BackupPart decodePart(ByteString value) {
        return Slice.copyOf(value).parseMessage(BackupPart.parser());
    }

    static StoredRecord encodePeriod(ByteString prefix, int incarnation, Period period) {
        return StoredRecord.newBuilder()
                .setKey(Versions.createKey(prefix, new Stamp(incarnation, period.endTime)))
                .setValue(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, period.afterTime)))
                .build();
    }

    static Period decodePeriod(StoredRecord record) {
        return new Period(
                record.getValue().asReadOnlyByteBuffer().getLong(),
                Versions.getStamp(record).time());
    }

    private static ByteString encodePart(long decisionTime, TransactionLink link) {
        return BackupPart.newBuilder()
                .setDecisionTime(decisionTime)
                .addAllCounterpartDigests(link.getCounterpartDigestsList())
                .build()
                .toByteString();
    }
}
