package io.domicile.core.request;

import io.domicile.core.catalog.Catalog;
import io.domicile.core.customer.Failures;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.LargePartLimiter;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.transaction.PartExecutor;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.storage.LogPriority;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a write against applied plus pending state, so writes to one record pipeline, and answers it once everything
 * that it saw or wrote is committed.
 */
final class WriteExecutor {
    private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

    /** The limit on the number of pending requests bounds the memory of results up to this size. */
    private static final int SMALL_RESULT_BYTES = 1 << 10;

    /** Results up to this size have memory of their own, so that large ones cannot displace them. */
    private static final int ORDINARY_RESULT_BYTES = 64 << 10;

    private static final Response NO_RESULT_MEMORY = Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED, "too many writes with large results are in progress")
            .build();
    private static final Response LOST_PROPOSAL = Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the leader changed before the write was committed")
            .build();
    private static final Response STALLED_PROPOSAL = Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                    "the commit of an earlier attempt waits for a stalled disk")
            .build();
    private static final Response LOST_STATE =
            Failures.createUnavailable("the leader changed during the request").build();
    private static final Response NO_LOG_SPACE = Failures.createUnavailable(
                    "too few replicas have free disk space for a large part")
            .build();
    private static final Response DRAINING = Failures.create(
                    FailureCode.FAILURE_CODE_MOVING, "the customer is about to be moved or erased")
            .build();
    private static final Failure VERSIONS_EXHAUSTED = Failures.create(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the customer has used all versions of its range; copy its records to a new customer")
            .getFailure();

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final Counters counters;
    private final ShardHealth health;
    private final RecordStore store;
    private final ResultStore results;
    private final PlacementCommands placements;
    private final RestoreCommand restores;
    private final PartExecutor parts;
    private final LargePartLimiter largeParts;
    private final ResponseWriter responses;
    private final TransactionEvaluator evaluator = new TransactionEvaluator();
    private final HeaderView header = new HeaderView();
    private final ProtoWriter changeWriter = new ProtoWriter();
    private boolean isRequestShed;
    private boolean awaitsLock;

    WriteExecutor(
            LocalShard localShard,
            Incarnations incarnations,
            ShardSettings settings,
            Counters counters,
            ShardHealth health,
            RecordStore store,
            ResultStore results,
            PlacementCommands placements,
            PartExecutor parts,
            ResponseWriter responses) {
        this.parts = parts;
        this.localShard = localShard;
        this.settings = settings;
        this.counters = counters;
        this.health = health;
        this.store = store;
        this.results = results;
        this.placements = placements;
        this.responses = responses;
        largeParts = new LargePartLimiter(health);
        restores = new RestoreCommand(localShard, incarnations, counters, store, placements, results);
    }

    /** Returns false if the request must run again, after a lock or because its failure needs {@link OwnedCustomer#tryConfirmByQuorum}. */
    boolean executeWrite(OwnedCustomer customer, RequestView request, Responder responder) {
        ProtoWriter response = responses.beginResponse();
        try {
            Response.Builder refusal = checkAdmission(customer, request);
            isRequestShed = false;
            awaitsLock = false;
            if (refusal != null) {
                shedRequest(request, refusal.build(), response, responder);
            } else if (request.hasTransaction()
                    && getMaxResultBytes() < Integer.MAX_VALUE
                    && readsLargeValue(request)) {
                shedRequest(request, NO_RESULT_MEMORY, response, responder);
            } else {
                executeAdmittedWrite(customer, request, response, responder);
            }
            boolean isDone = !awaitsLock && !customer.needsQuorum();
            boolean isServed = request.isDataOperation() && !isRequestShed && isDone;
            counters.count(Counter.OPERATIONS_SERVED, isServed ? 1 : 0);
            return isDone;
        } finally {
            responses.discardResponse();
            changeWriter.clear();
            evaluator.clear();
            results.clear();
        }
    }

    long getReadByteCount() {
        return evaluator.getReadByteCount();
    }

    /** Proposes a change of the placement that stores no result, and answers when it is committed. */
    void proposeChange(
            OwnedCustomer customer, Change.Builder change, Response response, Responder responder, long callId) {
        responses.beginResponse().writeFields(response);
        responses.markResidence(change.getHeader().getPlacement());
        customer.propose(change, responses.deferResponse(responder, callId, LOST_PROPOSAL));
    }

    private void shedRequest(RequestView request, Response refusal, ProtoWriter response, Responder responder) {
        isRequestShed = true;
        counters.count(Counter.REQUESTS_SHED);
        counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
        response.writeFields(refusal);
        responses.sendResponse(responder, request.getCallId());
    }

    /** Returns the size of the largest result that the shard can retain now. */
    private int getMaxResultBytes() {
        long excessBytes = responses.getDeferredBytes() - settings.getDeferredResponseBytes();
        if (excessBytes < 0) {
            return Integer.MAX_VALUE;
        }
        return excessBytes < Limits.MAX_TRANSACTION_BYTES + settings.getDeferredResponseBytes()
                ? ORDINARY_RESULT_BYTES
                : SMALL_RESULT_BYTES;
    }

    /** Reads no large value, so that refusals do not take the time that the commits need. */
    private boolean readsLargeValue(RequestView request) {
        store.setReadLimit(getMaxResultBytes());
        try {
            TrialReads.readRecords(store, request);
            return false;
        } catch (ReadLimitException _) {
            return true;
        } finally {
            store.setReadLimit(request.computeReadLimit());
        }
    }

    /** Refuses a write that has had no effect yet, if the shard has no memory to retain {@code response} until a commit. */
    private boolean tryShedResult(RequestView request, ProtoWriter response, Responder responder) {
        if (response.getLength() <= getMaxResultBytes()) {
            return false;
        }
        responses.discardResponse();
        shedRequest(request, NO_RESULT_MEMORY, response, responder);
        return true;
    }

    private void executeAdmittedWrite(
            OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        Response.Builder refusal =
                request.hasTransaction() ? null : placements.checkAdmission(customer, request.toMessage());
        Response.Builder answer = refusal == null ? results.findAnswer(customer, request) : null;
        if (answer != null) {
            repeatAnswer(customer, request, answer.build(), response, responder);
            return;
        }
        refusal = refusal != null ? refusal : results.checkNewRequest(customer, request);
        if (refusal != null) {
            addLeaderState(customer, customer.getPlacement(), response);
            response.writeFields(refusal.build());
            responses.sendResponse(responder, request.getCallId());
            return;
        }
        header.copyFrom(customer.getNextHeader());
        if (Floors.isVersionRangeExhausted(header.getVersion())
                && (request.hasTransaction() || request.hasRestoreRecords())) {
            reportFailure(customer, request, VERSIONS_EXHAUSTED, response, responder);
        } else if (request.hasPart()) {
            executePart(customer, request, response, responder);
        } else if (request.hasTransaction()) {
            executeTransaction(customer, request, response, responder);
        } else {
            executePlacementCommand(customer, request, response, responder);
        }
    }

    private void repeatAnswer(
            OwnedCustomer customer, RequestView request, Response answer, ProtoWriter response, Responder responder) {
        if (answer.getFailure().getCode() == FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH) {
            reportFailure(customer, request, answer.getFailure(), response, responder);
        } else if (!customer.wasLastReadPending()) {
            // The result is committed, so no pending write can change it.
            response.writeFields(answer);
            addLeaderState(customer, customer.getPlacement(), response);
            responses.sendResponse(responder, request.getCallId());
        } else if (customer.getLeader().isBlockedByStall()) {
            // Each repeat would be retained until the stall ends.
            responses.markResidence(customer.getPlacement());
            shedRequest(request, STALLED_PROPOSAL, response, responder);
        } else {
            response.writeFields(answer);
            if (!tryShedResult(request, response, responder)) {
                answerAfterPending(customer, request, response, responder);
            }
        }
    }

    private void executeTransaction(
            OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        header.setVersion(header.getVersion() + 1);
        Failure failure = ImportRuns.findFailure(customer::readLatestRecord, request);
        failure = failure != null
                ? failure
                : evaluator.evaluate(customer, request, customer::readLatestRecord, header.getVersion(), response);
        if (failure != null) {
            reportFailure(customer, request, failure, response, responder);
            return;
        }
        if (tryShedResult(request, response, responder)) {
            return;
        }
        header.setFirstDeadlineMillis(evaluator.getFirstDeadlineMillis());
        encodeHeaderAndResult(customer, request, null, response);
        for (int index = 0; index < evaluator.getMutationCount(); index++) {
            evaluator.getMutation(index).writeTo(changeWriter, Change.MUTATIONS_FIELD_NUMBER);
        }
        if (localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            ImportRuns.writeRecords(request, header, changeWriter);
        }
        proposeEncodedChange(customer, request, customer.getPlacement(), response, responder);
        customer.setReadDeadline(evaluator.getReadDeadlineMillis());
    }

    private void executePart(OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        TransactionPart part = request.getPart();
        if (!part.hasFailure() && customer.isDrainingTransactions()) {
            responses.markResidence(customer.getPlacement());
            shedRequest(request, DRAINING, response, responder);
            return;
        }
        awaitsLock = PartExecutor.mustWait(customer, part);
        if (awaitsLock) {
            return;
        }
        long version = header.getVersion() + (request.hasMutation() ? 1 : 0);
        Failure failure = results.checkPartOrder(customer, request);
        Response.Builder replay = failure == null ? results.findMarkerAnswer(customer, request) : null;
        if (replay != null) {
            response.writeFields(replay.build());
            answerAfterPending(customer, request, response, responder);
            return;
        }
        failure = failure != null ? failure : parts.findFailure(customer, part);
        failure = failure != null
                ? failure
                : evaluator.evaluate(customer, request, customer::readLatestRecord, version, response);
        if (failure != null) {
            reportFailure(customer, request, failure, response, responder);
        } else if (!tryShedResult(request, response, responder)) {
            long partBytes = estimatePartBytes(request, response);
            boolean isLarge = partBytes > LargePartLimiter.MAX_SMALL_PART_BYTES;
            if (isLarge && !admitLargePart(customer, request, partBytes, response, responder)) {
                return;
            }
            header.setFirstDeadlineMillis(evaluator.getFirstDeadlineMillis());
            parts.updateHeader(customer, part, version, header);
            proposePart(customer, request, response, responder);
            if (isLarge) {
                largeParts.trackProposal(customer, partBytes);
            }
        }
    }

    /** Returns the size of the evaluated mutations, and of the result if the part stores it. */
    private long estimatePartBytes(RequestView request, ProtoWriter response) {
        long byteCount = ResultStore.usesKey(request) ? response.getLength() : 0;
        for (int index = 0; index < evaluator.getMutationCount(); index++) {
            RecordView mutation = evaluator.getMutation(index);
            byteCount += mutation.getKey().getLength() + mutation.getValue().getLength();
        }
        return byteCount;
    }

    /** Returns false if it has refused the part, or the part must wait. */
    private boolean admitLargePart(
            OwnedCustomer customer, RequestView request, long partBytes, ProtoWriter response, Responder responder) {
        if (!customer.admitsChange(LogPriority.LARGE_PART)) {
            responses.discardResponse();
            responses.markResidence(customer.getPlacement());
            shedRequest(request, NO_LOG_SPACE, response, responder);
            return false;
        }
        awaitsLock = !largeParts.tryAdmitPart(customer, partBytes);
        return !awaitsLock;
    }

    private void proposePart(OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        ProtoWriter mutations = parts.getMutationWriter();
        for (int index = 0; index < evaluator.getMutationCount(); index++) {
            evaluator.getMutation(index).writeTo(mutations, Change.MUTATIONS_FIELD_NUMBER);
        }
        results.addPartResults(request, response.getSlice(), header, mutations);
        TransactionPart part = request.getPart();
        if (part.hasPrepare()) {
            parts.reserveLogSpace(customer, header);
        }
        response.writeFixed64(Response.PART_TIME_FIELD_NUMBER, header.getCommitTime());
        response.writeFixed64(Response.BALLOT_FIELD_NUMBER, PartExecutor.getBallot(header));
        response.writeVarint(Response.READ_DEADLINE_MILLIS_FIELD_NUMBER, evaluator.getReadDeadlineMillis());
        response.writeBool(Response.NEEDS_LINKS_FIELD_NUMBER, parts.needsLinks(part));
        encodeHeaderAndResult(customer, request, null, response);
        parts.finishChange(changeWriter, header, part, request.hasMutation());
        mutations.clear();
        proposeEncodedChange(customer, request, customer.getPlacement(), response, responder);
        if (part.hasDecide()) {
            customer.setReadDeadline(Deadlines.selectEarlier(
                    evaluator.getReadDeadlineMillis(), part.getDecide().getReadDeadlineMillis()));
        }
    }

    private void executePlacementCommand(
            OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        Request command = request.toMessage();
        Change.Builder change = customer.createChange();
        Response.Builder answer = switch (command.getCommandCase()) {
            case CREATE_CUSTOMER -> placements.create(customer, command.getCreateCustomer(), change);
            case RELEASE_CUSTOMER -> QuarantineCommands.releaseCustomer(placements, customer.getPlacement(), change);
            case PREPARE_RESTORE ->
                QuarantineCommands.prepareRestore(
                        placements, customer.getPlacement(), command.getPrepareRestore(), change);
            case PUT_HOLD, REMOVE_HOLD -> HoldCommands.editHolds(placements, customer, command, change);
            case REHOME -> placements.rehome(customer, command, change);
            case RESTORE_RECORDS -> restores.restorePart(customer, command.getRestoreRecords(), change);
            case IMPORT_KEYS -> importKeys(customer, command.getImportKeys(), change);
            default -> placements.startMove(customer, command, change);
        };
        if (answer.getFailure().equals(PeerSalvage.AWAITING_PEERS) || answer.hasResultPage()) {
            // Neither answer may be stored as the request's result.
            response.writeFields(answer.build());
            answerAfterPending(customer, request, response, responder);
            return;
        } else if (answer.hasFailure()) {
            reportFailure(customer, request, answer.getFailure(), response, responder);
            return;
        }

        response.writeFields(answer.build());
        results.addCommandResult(customer, request, response.getSlice(), header, change);
        changeWriter.writeFields(change.build());
        Placement placement =
                change.getHeader().hasPlacement() ? change.getHeader().getPlacement() : customer.getPlacement();
        proposeEncodedChange(customer, request, placement, response, responder);
    }

    private Response.Builder importKeys(OwnedCustomer customer, ImportKeys command, Change.Builder change) {
        if (!localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_CONDITION_FAILED,
                    "idempotency_keys can be imported only after 'upgrade finalize'");
        }
        results.importKeys(customer, command, change);
        return placements.describe(customer.getPlacement());
    }

    private void reportFailure(
            OwnedCustomer customer, RequestView request, Failure failure, ProtoWriter response, Responder responder) {
        if (request.getCommandCase() == Request.CommandCase.CREATE_CUSTOMER
                && customer.getHeader().getSequence() == 0) {
            // Every attempt is refused for the same id, and a stored failure would mark that id as used.
            response.writeMessage(
                    Response.FAILURE_FIELD_NUMBER,
                    failure.toBuilder().setFenced(true).build());
            answerAfterPending(customer, request, response, responder);
            return;
        }
        if (ResultStore.isStoredUnderKey(request, failure)) {
            counters.count(Counter.FAILED_CONDITIONS_STORED);
        } else if (request.getAfterUnknownOutcome() && !isLookup(request)) {
            // An earlier attempt may still arrive. Recording the failure makes it definite.
            counters.count(Counter.FAILURES_FENCED);
        } else {
            if (customer.tryConfirmByQuorum()) {
                response.writeMessage(Response.FAILURE_FIELD_NUMBER, failure);
                answerAfterPending(customer, request, response, responder);
            }
            return;
        }
        response.writeMessage(
                Response.FAILURE_FIELD_NUMBER,
                failure.toBuilder().setFenced(true).build());
        header.copyFrom(customer.getNextHeader());
        encodeHeaderAndResult(customer, request, failure, response);
        results.addFailureMarker(request, failure, header, changeWriter);
        proposeEncodedChange(customer, request, customer.getPlacement(), response, responder);
    }

    /** Starts the encoding of a change. Further mutations may follow. */
    private void encodeHeaderAndResult(
            OwnedCustomer customer, RequestView request, @Nullable Failure failure, ProtoWriter response) {
        RecordView result = results.encodeResult(request, response.getSlice(), failure, header);
        customer.beginChange(changeWriter, header);
        result.writeTo(changeWriter, Change.MUTATIONS_FIELD_NUMBER);
    }

    private void proposeEncodedChange(
            OwnedCustomer customer,
            RequestView request,
            Placement newPlacement,
            ProtoWriter response,
            Responder responder) {
        addLeaderState(customer, newPlacement, response);
        customer.propose(
                changeWriter.getSlice(), responses.deferResponse(responder, request.getCallId(), LOST_PROPOSAL));
    }

    private void answerAfterPending(
            OwnedCustomer customer, RequestView request, ProtoWriter response, Responder responder) {
        addLeaderState(customer, customer.getPlacement(), response);
        customer.awaitPending(responses.deferResponse(responder, request.getCallId(), LOST_STATE));
    }

    /** Adds the fields of a response that a stored result does not have. */
    private void addLeaderState(OwnedCustomer customer, Placement placement, ProtoWriter response) {
        responses.markResidence(placement);
        response.writeFixed64(Response.CLOCK_READING_FIELD_NUMBER, customer.getClockReading());
    }

    /** Returns why the write cannot be accepted now, or null. */
    private Response.@Nullable Builder checkAdmission(OwnedCustomer customer, RequestView request) {
        if (!customer.admitsContents()
                && !isAdmittedOnFullDisk(customer, request)
                && !isLookup(request)
                && !isReplay(customer, request)) {
            Response.Builder refusal = Failures.createUnavailable("too few replicas have free disk space");
            refusal.getFailureBuilder().setOutOfSpace(customer.isSpaceExhausted());
            responses.markResidence(customer.getPlacement());
            // Without reports the balancer stops, so its maps leave the logs' reserve to revocations.
            if (request.isForCatalog() && customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
                request.toMessage().getTransaction().getOperationsList().stream()
                        .filter(Catalog::isReportPut)
                        .forEach(put -> health.getRefusedReports().putReport(put.getKey(), put.getValue()));
            }
            return refusal;
        }
        if (request.getCommandCase() == Request.CommandCase.CREATE_CUSTOMER && customer.exceedsIndex()) {
            Response.Builder refusal = Failures.createUnavailable(
                    "the customer index of shard " + localShard + " is full; raise memory_mib or add a node");
            refusal.getFailureBuilder().setOutOfSpace(true);
            return refusal;
        }
        if (isLookup(request) && !customer.hasProposals()) {
            // Its answer waits for no commit.
            return null;
        }
        if (request.hasTransaction() && customer.hasFullExport() && !isReplay(customer, request)) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED, "the customer is written faster than its move copies it");
        }
        if (customer.getLeader().isBlockedByStall()) {
            if (isReplay(customer, request)) {
                return null;
            }
            // Under general overload the followers stall too, and clients must still back off.
            if (!health.isBacklogged()) {
                responses.markResidence(customer.getPlacement());
                return Failures.createUnavailable("too few replicas can write to their disks");
            }
        } else if (health.hasStalledWrites() && isReplay(customer, request) && !customer.wasLastReadPending()) {
            // A committed result is sent at once, so it adds nothing to this shard's backlog.
            return null;
        }
        if (customer.countGroupProposals() >= settings.maxPendingRequests()
                || customer.getLeader().getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES
                || health.isBacklogged()) {
            return Failures.create(FailureCode.FAILURE_CODE_OVERLOADED, "too many writes are in progress");
        }
        return null;
    }

    /** An erase frees space, and a revocation must not wait for any. Periodic reports would leave no log space for either. */
    private static boolean isAdmittedOnFullDisk(OwnedCustomer customer, RequestView request) {
        return request.hasTransaction()
                ? request.isForCatalog()
                        && !Catalog.accessesReport(request.toMessage().getTransaction())
                        && customer.admitsChange(LogPriority.CATALOG_EDIT)
                : Requests.isErase(request.toMessage()) && customer.admitsErasure();
    }

    /** Such a part only reads a marker or another customer's key. No attempt of it has an effect, so it needs no fence. */
    private static boolean isLookup(RequestView request) {
        return request.hasPart()
                && request.getPart().hasFailure()
                && request.getIdempotencyKey().isEmpty();
    }

    /** A replay writes nothing, and it is how a caller learns the outcome of a write from before the disks filled or stalled. */
    private boolean isReplay(OwnedCustomer customer, RequestView request) {
        Response.Builder answer = results.findAnswer(customer, request);
        return answer != null && answer.getFailure().getCode() != FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH;
    }
}
