package io.domicile.core.transaction;

import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.ChangeSizes;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.Conflict;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.Prepare;
import io.domicile.protocol.wire.StoredDecision;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.protocol.wire.Work;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What distinguishes a prepare or a decide from an ordinary write: its admission, its header and its mutations.
 *
 * <p>Conflicts use wait-die. A transaction that may hold a lock waits only for younger ones, so no cycle forms.
 */
public final class PartExecutor {
    private final LocalShard localShard;
    private final Counters counters;
    private final Incarnations incarnations;
    private final ChangeEncoder encoder = new ChangeEncoder();
    private final ProtoWriter intentWriter = new ProtoWriter();
    private final Slice intentKey = Slice.copyOf(TransactionKeys.INTENT);

    public PartExecutor(LocalShard localShard, Counters counters, Incarnations incarnations) {
        this.localShard = localShard;
        this.counters = counters;
        this.incarnations = incarnations;
    }

    /** Returns whether {@code part} must wait for the customer's next change. */
    public static boolean mustWait(OwnedCustomer customer, TransactionPart part) {
        if (!customer.isLockedForWrites()) {
            return false;
        }
        Work pending = Works.getWork(customer.getNextHeader());
        return !pending.hasIntent()
                || part.hasFailure()
                || part.getPrepare().getTakesOnlyLock()
                || isOlder(part.getId(), pending.getIntent().getTransactionId());
    }

    /** Returns why {@code part}, which need not wait, fails before its evaluation, or null. */
    public @Nullable Failure findFailure(OwnedCustomer customer, TransactionPart part) {
        HeaderView header = customer.getNextHeader();
        if (part.hasFailure()) {
            return part.getFailure().toBuilder().setFenced(true).build();
        } else if (part.getId().getIncarnation() != incarnations.getCurrent()) {
            return createConflict("a recovery has interrupted the transaction", Conflict.newBuilder());
        } else if (customer.isLockedForWrites()) {
            counters.count(Counter.TRANSACTION_CONFLICTS);
            return createConflict(
                    "an older transaction has locked the customer",
                    Conflict.newBuilder()
                            .setHolder(Works.getWork(header).getIntent().getTransactionId()));
        } else if (part.hasDecide() && part.getDecide().getBallot() <= Works.computeFence(header)) {
            counters.count(Counter.TRANSACTIONS_FENCED);
            return createConflict(
                    "the locks of the other parts may have timed out",
                    Conflict.newBuilder().setMinPrepareTime(header.getCommitTime() - 1));
        } else if (Deadlines.hasPassed(part.getDecide().getReadDeadlineMillis(), customer.getExpiryCutoffMillis())) {
            return createConflict("a record that another part has read has expired", Conflict.newBuilder());
        }
        return null;
    }

    /**
     * Returns whether all parts leave a link although only one writes, so that a recovery cannot separate that one from the
     * idempotency key. A missing link means a lost part, and release 0.4.0 writes none. So the leader of the first part decides
     * for all parts.
     */
    public boolean needsLinks(TransactionPart part) {
        return part.getFingerprint().isEmpty()
                ? part.getNeedsLinks()
                : part.getPartCount() == 1
                        && !part.getMarker().isEmpty()
                        && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
    }

    /** Edits the {@code header} of the change of a part whose evaluation has succeeded with {@code version}. */
    public void updateHeader(OwnedCustomer customer, TransactionPart part, long version, HeaderView header) {
        Work.Builder work = Works.getWork(header).toBuilder();
        long medianTime = customer.getPartition().getHybridClock().getMedianTime();
        if (part.hasDecide()) {
            counters.count(Counter.TRANSACTIONS_DECIDED);
            Works.raiseCommitTime(header.setVersion(version), part.getDecide().getMaxPrepareTime());
            work.setOpenDecisionCount(work.getOpenDecisionCount() + 1);
        } else {
            counters.count(Counter.INTENTS_PREPARED);
            Prepare prepare = part.getPrepare();
            Works.raiseCommitTime(header, prepare.getMinTime());
            // The ballot precedes the timeout, so the fence of an inquiry raises no commit time above the clocks.
            long extendedTime = medianTime + computeExtensionMicros(prepare);
            work.setIntent(Intent.newBuilder()
                    .setBallot(extendedTime > Math.max(medianTime, header.getCommitTime()) ? extendedTime : 0)
                    .setTransactionId(part.getId())
                    .setDeciderDigestHigh(prepare.getDeciderDigestHigh())
                    .setDeciderDigestLow(prepare.getDeciderDigestLow())
                    .addAllParticipantDigests(prepare.getParticipantDigestsList())
                    .setPrepareTime(header.getCommitTime())
                    .setPartCount(part.getPartCount())
                    .setNeedsLinks(needsLinks(part))
                    .setDueTime(extendedTime + TimeUnit.MILLISECONDS.toMicros(prepare.getTimeoutMillis())));
        }
        Works.setWork(header, work, medianTime);
    }

    /** Returns the {@code Response.ballot} of a part that has updated {@code header}. */
    public static long getBallot(HeaderView header) {
        return Works.getWork(header).getIntent().getBallot();
    }

    private long computeExtensionMicros(Prepare prepare) {
        return localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)
                ? TimeUnit.MILLISECONDS.toMicros(prepare.getExtensionMillis())
                : 0;
    }

    /** Returns the buffer for the mutations that a part applies when it commits. */
    public ProtoWriter getMutationWriter() {
        return intentWriter;
    }

    /** Makes every replica preallocate log space for the commit of the intent in {@code header}, if its mutations are large. */
    public void reserveLogSpace(OwnedCustomer customer, HeaderView header) {
        if (intentWriter.getLength() > ChangeSizes.MAX_SMALL_PART_BYTES
                && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            Work.Builder work = Works.getWork(header).toBuilder();
            work.getIntentBuilder().setReservedBytes(intentWriter.getLength());
            Works.setWork(header, work, customer.getPartition().getHybridClock().getMedianTime());
        }
    }

    /** Ends {@code change}, which has {@code header}, with the contents of {@link #getMutationWriter}. */
    public void finishChange(ProtoWriter change, HeaderView header, TransactionPart part, boolean isWrite) {
        if (part.hasPrepare()) {
            encoder.writeSystemRecord(change, header, intentKey, intentWriter.getSlice());
            return;
        }
        change.writeRawBytes(intentWriter.getSlice());
        List<Long> participantDigests = part.getDecide().getParticipantDigestsList();
        StoredDecision decision = StoredDecision.newBuilder()
                .setDecisionTime(header.getCommitTime())
                .addAllParticipantDigests(participantDigests)
                .build();
        encoder.writeSystemRecord(
                change,
                header,
                TransactionKeys.encodeDecisionKey(part.getId()),
                new Slice().wrap(decision.toByteArray()));
        CommittedPart committed = CommittedPart.newBuilder()
                .setTransactionId(part.getId())
                .setPartCount(part.getPartCount())
                .setDecisionTime(header.getCommitTime())
                .build();
        encoder.finishCommittedPart(change, header, committed, participantDigests, isWrite, needsLinks(part));
    }

    private static boolean isOlder(TransactionId id, TransactionId otherId) {
        return id.getStartTime() != otherId.getStartTime()
                ? id.getStartTime() < otherId.getStartTime()
                : id.getNonce() < otherId.getNonce();
    }

    /** Returns a failure after which the coordinator starts a new attempt. */
    public static Failure createConflict(String detail, Conflict.Builder conflict) {
        return Failure.newBuilder()
                .setCode(FailureCode.FAILURE_CODE_UNAVAILABLE)
                .setDetail(detail)
                .setFenced(true)
                .setConflict(conflict)
                .build();
    }
}
