package io.domicile.core.transaction;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.ChangeSizes;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.ScanView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.ControlResult;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Forget;
import io.domicile.protocol.wire.Inquire;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Resolve;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredDecision;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the steps of a transaction across customers that carry no contents. Each is idempotent, and is answered only
 * once the state that it saw is committed.
 */
public final class ControlEvaluator implements CommandEvaluator {
    private final LocalShard localShard;
    private final Counters counters;
    private final RecordStore store;
    private final LinkReader links;
    private final ChangeEncoder encoder = new ChangeEncoder();
    private final Slice intentKey = Slice.copyOf(TransactionKeys.INTENT);
    private final ScanView decisionScan = new ScanView();
    private final HeaderView header = new HeaderView();
    private final RecordView record = new RecordView();
    private final MutationCursor intentCursor = new MutationCursor();
    private final ProtoWriter mutationWriter = new ProtoWriter();

    public ControlEvaluator(LocalShard localShard, Counters counters, RecordStore store, Incarnations incarnations) {
        links = new LinkReader(store, incarnations);
        this.localShard = localShard;
        this.counters = counters;
        this.store = store;

        decisionScan.getPrefix().wrap(TransactionKeys.DECISION_PREFIX.toByteArray());
    }

    /** Returns whether {@code control} reads records of the customer with {@code work}, and must wait for their repair. */
    public static boolean needsIntactRecords(TransactionControl control, Work work, boolean isUnrepairable) {
        if ((control.hasInquire() && isUnrepairable) || control.hasReportUnreadableDecision()) {
            return false;
        }
        return control.hasResolve()
                ? control.getResolve().getDecisionTime() != 0
                        && hasIntent(work, control.getResolve().getId())
                : !control.hasAwaitRelease() && work.getOpenDecisionCount() > 0;
    }

    /**
     * Returns the refusal of a step from a caller other than a node, or null. Its inquiries could use up the log's reserve. Its
     * commit can rest on a decision that a recovery has lost, so only a node's inquiry commits an intent from before that.
     */
    public Response.@Nullable Builder checkClientStep(OwnedCustomer customer, TransactionControl control) {
        Resolve resolve = control.getResolve();
        if (control.hasReportUnreadableDecision()) {
            return Response.newBuilder()
                    .setFailure(Requests.createFailure(
                            FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                            "only a node may send report_unreadable_decision"));
        } else if (resolve.getDecisionTime() != 0
                && links.isFromEarlierIncarnation(resolve.getId().getIncarnation())) {
            return Response.newBuilder()
                    .setFailure(Requests.createFailure(
                            FailureCode.FAILURE_CODE_CONDITION_FAILED,
                            "a recovery has interrupted the transaction, so a node resolves its intent"));
        }
        return control.hasInquire() && !customer.admitsErasure() ? createLogRefusal() : null;
    }

    @Override
    public void tryReads(RequestView request) {
        Digest digest = Requests.getDigest(request.toMessage());
        TransactionControl control = request.toMessage().getTransactionControl();
        Consumer<Slice> reader = key -> store.readRecord(digest.high(), digest.low(), key, new RecordView());
        switch (control.getStepCase()) {
            case RESOLVE -> reader.accept(intentKey);
            case INQUIRE -> {
                reader.accept(
                        TransactionKeys.encodeDecisionKey(control.getInquire().getId()));
                reader.accept(LinkReader.HORIZON_KEY);
            }
            case FORGET ->
                control.getForget().getIdsList().forEach(id -> reader.accept(TransactionKeys.encodeDecisionKey(id)));
            case LIST_DECISIONS -> scanDecisions(digest, control.getListDecisions(), ControlResult.newBuilder());
            default -> {}
        }
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        TransactionControl control = request.toMessage().getTransactionControl();
        if (control.hasAwaitRelease()) {
            return awaitRelease(customer, control.getAwaitRelease(), evaluation);
        } else if (control.hasListDecisions()) {
            return listDecisions(customer, control.getListDecisions(), evaluation);
        } else if (!customer.admitsChange(selectPriority(control))
                || customer.getLeader().isBlockedByStall()) {
            return evaluation.reply(createLogRefusal());
        }
        header.copyFrom(customer.getNextHeader());
        try {
            return switch (control.getStepCase()) {
                case RESOLVE -> resolveIntent(customer, control.getResolve(), evaluation);
                case INQUIRE -> answerInquiry(customer, control.getInquire(), evaluation);
                case REPORT_UNREADABLE_DECISION ->
                    markUndecidablePart(customer, control.getReportUnreadableDecision(), evaluation);
                default -> forgetDecisions(customer, control.getForget(), evaluation);
            };
        } finally {
            record.clear();
            intentCursor.clear();
            mutationWriter.clear();
        }
    }

    /** An erasure waits for a forget. Even reads wait for the other steps, whose number the open intents bound. */
    private LogPriority selectPriority(TransactionControl control) {
        if (control.hasForget()) {
            return LogPriority.ERASURE;
        }
        // A follower of release 0.4.0 would refuse a resolve in its reserve, which blocks the group's log.
        return localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)
                ? LogPriority.CATALOG_EDIT
                : LogPriority.ADMITTED_CHANGE;
    }

    private static Evaluation awaitRelease(OwnedCustomer customer, TransactionId holder, Evaluation evaluation) {
        if (hasIntent(Works.getWork(customer.getNextHeader()), holder)) {
            return evaluation.retry();
        }
        return evaluation.reply(createResult(0));
    }

    private Evaluation listDecisions(OwnedCustomer customer, int limit, Evaluation evaluation) {
        ControlResult.Builder result = ControlResult.newBuilder();
        if (Works.getWork(customer.getHeader()).getOpenDecisionCount() > 0
                && !scanDecisions(customer.getDigest(), limit, result)) {
            customer.requestNextStep();
            return evaluation.retry();
        }
        // A busy decider always has recent decisions, which their clients are completing.
        long medianTime = customer.getPartition().getHybridClock().getMedianTime();
        List<StoredDecision> overdueDecisions = result.getDecisionsList().stream()
                .filter(decision -> Math.abs(medianTime - decision.getDecisionTime()) >= Works.CLEANUP_DELAY_MICROS / 2)
                .toList();
        return evaluation.reply(Response.newBuilder()
                .setControlResult(ControlResult.newBuilder().addAllDecisions(overdueDecisions)));
    }

    /** Adds the applied decisions of the oldest transactions to {@code result}, or returns false if it must be repeated. */
    private boolean scanDecisions(Digest digest, int limit, ControlResult.Builder result) {
        RecordStore.ScanStatus status = store.scanPrefix(digest.high(), digest.low(), decisionScan, stored -> {
            result.addDecisions(stored.getValue().parseMessage(StoredDecision.parser()).toBuilder()
                    .setId(TransactionKeys.decodeDecisionKey(stored.getKey())));
            return result.getDecisionsCount() < limit;
        });
        return status != RecordStore.ScanStatus.INTERRUPTED;
    }

    private Evaluation resolveIntent(OwnedCustomer customer, Resolve resolve, Evaluation evaluation) {
        Work work = Works.getWork(header);
        if (!hasIntent(work, resolve.getId())) {
            // The answer lets the decider forget, so it must not rest on a lease.
            return customer.tryConfirmByQuorum() ? replyAfterCommit(0, evaluation) : evaluation.retry();
        }
        boolean isCommitted = resolve.getDecisionTime() != 0;
        boolean needsPart = isCommitted && Customers.isResident(customer.getPlacement());
        if (needsPart && customer.readLatestRecord(intentKey, record)) {
            // A large part from before feature level 2 must not use the log's reserve, which revocations need too.
            if (record.getValue().getLength() > ChangeSizes.MAX_SMALL_PART_BYTES
                    && work.getIntent().getReservedBytes() == 0
                    && !customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
                return evaluation.reply(createLogRefusal());
            }
            Works.raiseCommitTime(header, resolve.getDecisionTime());
            applyIntent(customer, work.getIntent(), resolve.getDecisionTime());
        } else if (needsPart
                && !Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_PARTIAL_TRANSACTION)) {
            // A recovery or a restore has removed the record. The lock stays until the quarantine is committed.
            return evaluation.setChange(AuditEvaluator.createMark(customer)).retry();
        } else {
            encoder.writeSystemRecord(mutationWriter, header, intentKey, null);
            // A recovery can lose this abort, and commit the intent. So no other write may get its version.
            header.setVersion(header.getVersion() + 1);
        }
        counters.count(isCommitted ? Counter.INTENTS_COMMITTED : Counter.INTENTS_ABORTED);
        return encodeChange(customer, work.toBuilder().clearIntent(), evaluation);
    }

    /** Applies and deletes the intent in {@link #record}, which has the version of the prepare's result. */
    private void applyIntent(OwnedCustomer customer, Intent intent, long decisionTime) {
        long version = record.getVersion();
        long nextVersion = header.getVersion() + 1;
        for (RecordView mutation = intentCursor.readFirstMutation(record.getValue());
                mutation != null;
                mutation = intentCursor.readNextMutation()) {
            // The expiry time of a stored result is relative.
            long expiry = mutation.getExpiresAtMillis();
            boolean isRelative = expiry != 0 && SystemKeys.isSystemKey(mutation.getKey());
            mutation.setMetadata(
                    version, mutation.isDeleted(), isRelative ? header.getWatermarkMillis() + expiry : expiry);
            mutation.writeTo(mutationWriter, Change.MUTATIONS_FIELD_NUMBER);
            // Restores and backups order an idempotency key by its version, even if its part only reads.
            if (!SystemKeys.isSystemKey(mutation.getKey()) || ResultKeys.isKeyedResult(mutation.toMessage())) {
                header.setVersion(nextVersion);
            }
        }
        // If a recovery has raised the header's version, a delta would miss the mutations. None spans version 0.
        record.getKey().wrap(intentKey);
        record.getValue().clear();
        record.setMetadata(version == nextVersion ? version : 0, true, 0);
        record.writeTo(mutationWriter, Change.MUTATIONS_FIELD_NUMBER);
        CommittedPart part = CommittedPart.newBuilder()
                .setTransactionId(intent.getTransactionId())
                .setPartCount(intent.getPartCount())
                .setDecisionTime(decisionTime)
                .build();
        encoder.finishCommittedPart(
                mutationWriter,
                header,
                part,
                listCounterparts(customer, intent),
                header.getVersion() == nextVersion,
                intent.getNeedsLinks());
    }

    /** Returns the halves of the digests of the decider and of the other participants. */
    private static List<Long> listCounterparts(OwnedCustomer customer, Intent intent) {
        List<Long> decider = List.of(intent.getDeciderDigestHigh(), intent.getDeciderDigestLow());
        if (intent.getParticipantDigestsCount() == 0) {
            return decider;
        }
        List<Digest> digests = new ArrayList<>(Digest.joinHalves(decider));
        digests.addAll(Digest.joinHalves(intent.getParticipantDigestsList()));
        digests.remove(customer.getDigest());
        return Digest.splitHalves(digests);
    }

    /** A restore or an erasure of the decider aborts the intent although it may have committed, so the mark must precede that. */
    private Evaluation markUndecidablePart(OwnedCustomer customer, TransactionId id, Evaluation evaluation) {
        if (!hasIntent(Works.getWork(header), id)
                || !Customers.isResident(customer.getPlacement())
                || Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_PARTIAL_TRANSACTION)) {
            return replyAfterCommit(0, evaluation);
        }
        return replyAfterCommit(0, evaluation.setChange(AuditEvaluator.createMark(customer)));
    }

    private Evaluation answerInquiry(OwnedCustomer customer, Inquire inquiry, Evaluation evaluation) {
        Work work = Works.getWork(header);
        if (customer.hasLostRecords() && customer.hasProposals()) {
            // A salvage does not see a pending decision.
            return evaluation.retry();
        }
        OptionalLong decisionTime = findDecisionTime(customer, inquiry.getId());
        counters.count(Counter.TRANSACTION_INQUIRIES);
        if (decisionTime.isEmpty()) {
            return evaluation.reply(createDamageRefusal());
        } else if (decisionTime.getAsLong() != 0) {
            return replyAfterCommit(decisionTime.getAsLong(), evaluation);
        }
        if (links.isFromEarlierIncarnation(inquiry.getId().getIncarnation())
                && Customers.isResident(customer.getPlacement())) {
            // A recovery can lose a resolve whose decision is forgotten.
            LinkPage page = links.readPage(
                    customer.getDigest(),
                    Moves.getArrivalGeneration(customer.getHeader()),
                    Math.max(inquiry.getPrepareTime(), inquiry.getSearchedTime()));
            if (page == null) {
                customer.requestNextStep();
                return evaluation.retry();
            }
            for (TransactionLink link : page.getLinksList()) {
                if (link.getNonce() == inquiry.getId().getNonce()) {
                    return replyAfterCommit(link.getDecisionTime(), evaluation);
                }
            }
            if (page.getNextAfterTime() != 0) {
                return evaluation.reply(Response.newBuilder()
                        .setControlResult(ControlResult.newBuilder().setSearchedTime(page.getNextAfterTime())));
            }
        }
        if (!inquiry.getAcceptsLostDecision()
                && SalvagedTransactions.mayLackDecision(store, customer, inquiry.getPrepareTime())) {
            return evaluation.reply(createDamageRefusal());
        }
        if (customer.getHeader().getSequence() == 0) {
            // A fence would mark the id as used. No decide can follow: a coordinator prepares only once its decider
            // exists,
            // and a recovery that has lost the creation refuses the transaction.
            return customer.tryConfirmByQuorum() ? replyAfterCommit(0, evaluation) : evaluation.retry();
        }
        // The ballot of the transaction is at most that of this part.
        long fenceBallot = Math.max(work.getFenceBallot(), Math.max(inquiry.getPrepareTime(), inquiry.getBallot()));
        Works.raiseCommitTime(header, fenceBallot);
        return encodeChange(customer, work.toBuilder().setFenceBallot(fenceBallot), evaluation);
    }

    private Evaluation forgetDecisions(OwnedCustomer customer, Forget forget, Evaluation evaluation) {
        Work previous = Works.getWork(header);
        int openCount = previous.getOpenDecisionCount();
        for (TransactionId id : new LinkedHashSet<>(forget.getIdsList())) {
            if (readDecision(customer, id) && openCount > 0) {
                encoder.writeSystemRecord(mutationWriter, header, TransactionKeys.encodeDecisionKey(id), null);
                openCount--;
            }
        }
        boolean endsCleanup = forget.getEndsCleanup() && header.getWork() != null;
        if (openCount == previous.getOpenDecisionCount() && !endsCleanup) {
            return replyAfterCommit(0, evaluation);
        }
        Work.Builder work = previous.toBuilder().setOpenDecisionCount(openCount);
        if (endsCleanup) {
            work.clearCleanupTime().setOpenDecisionCount(hasLostDecisions(customer) ? 0 : openCount);
        }
        // A change that only postpones the cleanup repeats for as long as a participant cannot be resolved.
        if (work.getOpenDecisionCount() > 0
                && work.getOpenDecisionCount() == previous.getOpenDecisionCount()
                && !customer.admitsChange(LogPriority.PERIODIC)) {
            return evaluation.reply(createLogRefusal());
        }
        return encodeChange(customer, work, evaluation);
    }

    /** A recovery can remove the records of a customer, or lose some of its changes, and keep the count. */
    private boolean hasLostDecisions(OwnedCustomer customer) {
        ControlResult.Builder result = ControlResult.newBuilder();
        return Works.getWork(header).getOpenDecisionCount() > 0
                && !customer.hasProposals()
                && scanDecisions(customer.getDigest(), 1, result)
                && result.getDecisionsCount() == 0;
    }

    /** Returns 0 without a decision, or empty if damage hides whether there is one. */
    private OptionalLong findDecisionTime(OwnedCustomer customer, TransactionId id) {
        if (!customer.hasLostRecords() || Works.getWork(header).getOpenDecisionCount() == 0) {
            return OptionalLong.of(readDecision(customer, id) ? decodeDecisionTime(record.getValue()) : 0);
        }
        List<StoredRecord> decisions = new ArrayList<>();
        boolean isCertain = store.salvageRecord(
                customer.getDigest(), TransactionKeys.encodeDecisionKey(id).toByteString(), decisions::add);
        // Even an outdated record proves the commit.
        if (!decisions.isEmpty()) {
            return OptionalLong.of(
                    decodeDecisionTime(Slice.copyOf(decisions.getFirst().getValue())));
        }
        return isCertain ? OptionalLong.of(0) : OptionalLong.empty();
    }

    private static long decodeDecisionTime(Slice encodedDecision) {
        return encodedDecision.parseMessage(StoredDecision.parser()).getDecisionTime();
    }

    private boolean readDecision(OwnedCustomer customer, TransactionId id) {
        return Works.getWork(header).getOpenDecisionCount() > 0
                && customer.readLatestRecord(TransactionKeys.encodeDecisionKey(id), record);
    }

    private Evaluation encodeChange(OwnedCustomer customer, Work.Builder work, Evaluation evaluation) {
        Works.setWork(header, work, customer.getPartition().getHybridClock().getMedianTime());
        customer.beginChange(evaluation.getChange(), header);
        evaluation.getChange().writeRawBytes(mutationWriter.getSlice());
        return replyAfterCommit(0, evaluation);
    }

    private static Evaluation replyAfterCommit(long decisionTime, Evaluation evaluation) {
        return evaluation
                .addResponse(createResult(decisionTime))
                .markRepeatable()
                .replyAfterCommit();
    }

    private static boolean hasIntent(Work work, TransactionId id) {
        return work.hasIntent() && work.getIntent().getTransactionId().equals(id);
    }

    private static Response.Builder createResult(long decisionTime) {
        return Response.newBuilder().setControlResult(ControlResult.newBuilder().setDecisionTime(decisionTime));
    }

    private static Response.Builder createDamageRefusal() {
        return Response.newBuilder()
                .setFailure(Requests.createFailure(
                        FailureCode.FAILURE_CODE_RECORDS_DAMAGED, "the damaged data may hold the decision"));
    }

    private static Response.Builder createLogRefusal() {
        return createUnavailable("too few replicas can write to their logs");
    }

    private static Response.Builder createUnavailable(String detail) {
        return Response.newBuilder().setFailure(Requests.createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, detail));
    }
}
