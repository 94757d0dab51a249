package io.domicile.core.backup;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.PartitionProgress;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The part of a {@link PartitionProgress} that tracks one new snapshot of each customer. The nodes of release 0.4.0 could skip
 * changes without a trace, so such a pass follows the last page that an agent of that release has stored. The
 * earlier history stays, and is reported as unproven.
 */
final class SnapshotRenewal {
    private SnapshotRenewal() {}

    static long computeCheckedTime(PartitionProgress progress) {
        return Math.max(progress.getPosition().getFromTime(), progress.getRestorePoint());
    }

    /** Returns whether an agent of release 0.4.0 has advanced {@code stored}. */
    static boolean isUnchecked(PartitionProgress stored) {
        return stored.getCheckedTime() != computeCheckedTime(stored);
    }

    static long computeUnprovenTime(PartitionProgress stored) {
        return stored.hasRenewalPosition() || isUnchecked(stored) ? stored.getRestorePoint() : stored.getUnprovenTime();
    }

    static PartitionProgress continueAt(PartitionProgress progress, Digest next) {
        return progress.toBuilder()
                .setRenewalPosition(
                        DigestHeader.newBuilder().setDigestHigh(next.high()).setDigestLow(next.low()))
                .build();
    }

    static PartitionProgress finishRenewal(PartitionProgress progress) {
        return progress.toBuilder()
                .clearRenewalPosition()
                .setUnprovenTime(Math.max(progress.getPosition().getFromTime(), progress.getCompleteTime()))
                .build();
    }

    /**
     * Returns {@code page} with snapshots that are complete only at the last commit of their customers. A node considers only commits that
     * raise the version, but a leader of release 0.4.0 stores the key of a payment without one if the first part only reads.
     */
    static ChangePage includePresentCommits(ChangePage page) {
        Map<Digest, Long> commitTimes = page.getHeadersList().stream()
                .collect(Collectors.toMap(
                        CustomerUpdate::getDigest,
                        customer -> customer.getHeader().getCommitTime(),
                        Math::max));
        ChangePage.Builder result = page.toBuilder();
        for (ChangeEvent.Builder event : result.getEventsBuilderList()) {
            if (!event.getCustomerId().isEmpty()) {
                long commitTime = commitTimes.getOrDefault(new Digest(event.getDigestHigh(), event.getDigestLow()), 0L);
                event.setCompleteTime(Math.max(event.getCompleteTime(), commitTime));
            }
        }
        return result.build();
    }
}
