package io.domicile.core.transaction;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.LargePartLimiter;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.MutationCursor;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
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
 * Executes the steps of a transaction across customers that carry no contents. Each is idempotent, and is answered only
 * once the state that it saw is committed.
 */
public final class ControlExecutor {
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
    private final ProtoWriter changeWriter = new ProtoWriter();

    public ControlExecutor(LocalShard localShard, Counters counters, RecordStore store, Incarnations incarnations) {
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

    /** Makes the reads of {@link #execute} as a trial. */
    public void tryReads(Digest digest, TransactionControl control) {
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

    /** Answers {@code control}, now or later, or returns false if it must run again. */
    public boolean execute(OwnedCustomer customer, TransactionControl control, Consumer<Response.Builder> responder) {
        if (control.hasAwaitRelease()) {
            return awaitRelease(customer, control.getAwaitRelease(), responder);
        } else if (control.hasListDecisions()) {
            return listDecisions(customer, control.getListDecisions(), responder);
        } else if (!customer.admitsChange(selectPriority(control))
                || customer.getLeader().isBlockedByStall()) {
            responder.accept(createLogRefusal());
            return true;
        }
        header.copyFrom(customer.getNextHeader());
        try {
            return switch (control.getStepCase()) {
                case RESOLVE -> resolveIntent(customer, control.getResolve(), responder);
                case INQUIRE -> answerInquiry(customer, control.getInquire(), responder);
                case REPORT_UNREADABLE_DECISION ->
                    markUndecidablePart(customer, control.getReportUnreadableDecision(), responder);
                default -> forgetDecisions(customer, control.getForget(), responder);
            };
        } finally {
            record.clear();
            intentCursor.clear();
            mutationWriter.clear();
            changeWriter.clear();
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

    private static boolean awaitRelease(
            OwnedCustomer customer, TransactionId holder, Consumer<Response.Builder> responder) {
        if (hasIntent(Works.getWork(customer.getNextHeader()), holder)) {
            return false;
        }
        responder.accept(createResult(0));
        return true;
    }

    private boolean listDecisions(OwnedCustomer customer, int limit, Consumer<Response.Builder> responder) {
        ControlResult.Builder result = ControlResult.newBuilder();
        if (Works.getWork(customer.getHeader()).getOpenDecisionCount() > 0
                && !scanDecisions(customer.getDigest(), limit, result)) {
            customer.requestNextStep();
            return false;
        }
        // A busy decider always has recent decisions, which their clients are completing.
        long medianTime = customer.getPartition().getHybridClock().getMedianTime();
        List<StoredDecision> overdueDecisions = result.getDecisionsList().stream()
                .filter(decision -> Math.abs(medianTime - decision.getDecisionTime()) >= Works.CLEANUP_DELAY_MICROS / 2)
                .toList();
        responder.accept(Response.newBuilder()
                .setControlResult(ControlResult.newBuilder().addAllDecisions(overdueDecisions)));
        return true;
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

    private boolean resolveIntent(OwnedCustomer customer, Resolve resolve, Consumer<Response.Builder> responder) {
        Work work = Works.getWork(header);
        if (!hasIntent(work, resolve.getId())) {
            // The answer lets the decider forget, so it must not rest on a lease.
            return customer.tryConfirmByQuorum() && answerAfterPending(customer, 0, responder);
        }
        boolean isCommitted = resolve.getDecisionTime() != 0;
        boolean needsPart = isCommitted && Customers.isResident(customer.getPlacement());
        if (needsPart && customer.readLatestRecord(intentKey, record)) {
            // A large part from before feature level 2 must not use the log's reserve, which revocations need too.
            if (record.getValue().getLength() > LargePartLimiter.MAX_SMALL_PART_BYTES
                    && work.getIntent().getReservedBytes() == 0
                    && !customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
                responder.accept(createLogRefusal());
                return true;
            }
            Works.raiseCommitTime(header, resolve.getDecisionTime());
            applyIntent(customer, work.getIntent(), resolve.getDecisionTime());
        } else if (needsPart
                && !Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_PARTIAL_TRANSACTION)) {
            // A recovery or a restore has removed the record. The lock stays until the quarantine is committed.
            customer.propose(AuditExecutor.createMark(customer), Completion.IGNORE);
            return false;
        } else {
            encoder.writeSystemRecord(mutationWriter, header, intentKey, null);
            // A recovery can lose this abort, and commit the intent. So no other write may get its version.
            header.setVersion(header.getVersion() + 1);
        }
        counters.count(isCommitted ? Counter.INTENTS_COMMITTED : Counter.INTENTS_ABORTED);
        return proposeChange(customer, work.toBuilder().clearIntent(), responder);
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
    private boolean markUndecidablePart(
            OwnedCustomer customer, TransactionId id, Consumer<Response.Builder> responder) {
        if (!hasIntent(Works.getWork(header), id)
                || !Customers.isResident(customer.getPlacement())
                || Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_PARTIAL_TRANSACTION)) {
            return answerAfterPending(customer, 0, responder);
        }
        customer.propose(AuditExecutor.createMark(customer), createCompletion(createResult(0), responder));
        return true;
    }

    private boolean answerInquiry(OwnedCustomer customer, Inquire inquiry, Consumer<Response.Builder> responder) {
        Work work = Works.getWork(header);
        if (customer.hasLostRecords() && customer.hasProposals()) {
            // A salvage does not see a pending decision.
            return false;
        }
        OptionalLong decisionTime = findDecisionTime(customer, inquiry.getId());
        counters.count(Counter.TRANSACTION_INQUIRIES);
        if (decisionTime.isEmpty()) {
            responder.accept(createDamageRefusal());
            return true;
        } else if (decisionTime.getAsLong() != 0) {
            return answerAfterPending(customer, decisionTime.getAsLong(), responder);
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
                return false;
            }
            for (TransactionLink link : page.getLinksList()) {
                if (link.getNonce() == inquiry.getId().getNonce()) {
                    return answerAfterPending(customer, link.getDecisionTime(), responder);
                }
            }
            if (page.getNextAfterTime() != 0) {
                responder.accept(Response.newBuilder()
                        .setControlResult(ControlResult.newBuilder().setSearchedTime(page.getNextAfterTime())));
                return true;
            }
        }
        if (!inquiry.getAcceptsLostDecision()
                && Customers.isResident(customer.getPlacement())
                && inquiry.getPrepareTime() < SalvagedDecisions.readLossTime(store, customer)) {
            responder.accept(createDamageRefusal());
            return true;
        }
        if (customer.getHeader().getSequence() == 0) {
            // A fence would mark the id as used. No decide can follow: a coordinator prepares only once its decider
            // exists,
            // and a recovery that has lost the creation refuses the transaction.
            return customer.tryConfirmByQuorum() && answerAfterPending(customer, 0, responder);
        }
        // The ballot of the transaction is at most that of this part.
        long fenceBallot = Math.max(work.getFenceBallot(), Math.max(inquiry.getPrepareTime(), inquiry.getBallot()));
        Works.raiseCommitTime(header, fenceBallot);
        return proposeChange(customer, work.toBuilder().setFenceBallot(fenceBallot), responder);
    }

    private boolean forgetDecisions(OwnedCustomer customer, Forget forget, Consumer<Response.Builder> responder) {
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
            return answerAfterPending(customer, 0, responder);
        }
        Work.Builder work = previous.toBuilder().setOpenDecisionCount(openCount);
        if (endsCleanup) {
            work.clearCleanupTime().setOpenDecisionCount(hasLostDecisions(customer) ? 0 : openCount);
        }
        // A change that only postpones the cleanup repeats for as long as a participant cannot be resolved.
        if (work.getOpenDecisionCount() > 0
                && work.getOpenDecisionCount() == previous.getOpenDecisionCount()
                && !customer.admitsChange(LogPriority.PERIODIC)) {
            responder.accept(createLogRefusal());
            return true;
        }
        return proposeChange(customer, work, responder);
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

    private boolean proposeChange(OwnedCustomer customer, Work.Builder work, Consumer<Response.Builder> responder) {
        Works.setWork(header, work, customer.getPartition().getHybridClock().getMedianTime());
        customer.beginChange(changeWriter, header);
        changeWriter.writeRawBytes(mutationWriter.getSlice());
        customer.propose(changeWriter.getSlice(), createCompletion(createResult(0), responder));
        return true;
    }

    private static boolean answerAfterPending(
            OwnedCustomer customer, long decisionTime, Consumer<Response.Builder> responder) {
        customer.awaitPending(createCompletion(createResult(decisionTime), responder));
        return true;
    }

    static Completion createCompletion(Response.Builder result, Consumer<Response.Builder> responder) {
        return committed ->
                responder.accept(committed ? result : createUnavailable("the leader changed during the request"));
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
