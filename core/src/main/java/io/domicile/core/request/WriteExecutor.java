package io.domicile.core.request;

import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a write against applied plus pending state, so writes to one record pipeline, and answers it once everything
 * that it saw or wrote is committed.
 */
final class WriteExecutor {
    private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final Counters counters;
    private final ShardHealth health;
    private final Deduplicator deduplicator;
    private final PlacementCommands placements;
    private final ResponseWriter responses;
    private final TransactionEvaluator evaluator = new TransactionEvaluator();

    WriteExecutor(
            LocalShard localShard,
            ShardSettings settings,
            Counters counters,
            ShardHealth health,
            Deduplicator deduplicator,
            PlacementCommands placements,
            ResponseWriter responses) {
        this.localShard = localShard;
        this.settings = settings;
        this.counters = counters;
        this.health = health;
        this.deduplicator = deduplicator;
        this.placements = placements;
        this.responses = responses;
    }

    void executeWrite(OwnedCustomer customer, RequestView view, Responder caller) {
        Request request = view.toMessage();
        Consumer<Response.Builder> responder = responses.bindCall(caller, view.getCallId());
        Response.Builder refusal = checkAdmission(customer, request);
        if (refusal != null) {
            counters.count(Counter.REQUESTS_SHED);
            responder.accept(refusal);
            return;
        }
        long clockReading = customer.getClockReading();
        Response.Builder response = null;
        refusal = placements.checkAdmission(customer, request);
        if (refusal == null) {
            response = deduplicator.findAnswer(customer, request);
            refusal = response == null ? deduplicator.checkDelay(customer, request, clockReading) : null;
        }
        if (refusal != null) {
            responder.accept(markResidence(refusal, customer.getAppliedHeader()).setClockReading(clockReading));
            return;
        }
        Change.Builder change = customer.createChange();
        boolean evaluated = response == null;
        if (response == null) {
            response = evaluate(customer, view, change);
        }
        boolean mismatch = response.getFailure().getCode() == FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH;
        if (response.hasFailure() && evaluated && Deduplicator.isStoredUnderKey(request, response)) {
            counters.count(Counter.FAILED_CONDITIONS_STORED);
            response.getFailureBuilder().setFenced(true);
        } else if (response.hasFailure() && request.getAfterUnknownOutcome() && (evaluated || mismatch)) {
            // An earlier attempt may still arrive. Recording the failure makes it definite.
            counters.count(Counter.FAILURES_FENCED);
            response.getFailureBuilder().setFenced(true);
        } else if (response.hasFailure() || !evaluated) {
            Response.Builder answer =
                    markResidence(response, customer.getAppliedHeader()).setClockReading(clockReading);
            customer.awaitPending(committed -> responder.accept(
                    committed ? answer : Failures.createUnavailable("the leader changed during the request")));
            return;
        }
        deduplicator.recordAnswer(change, request, response.build());
        CreationResults.recordSummary(
                customer, request, localShard.getJurisdiction().name(), change);
        propose(customer, change, response.setClockReading(clockReading), responder);
    }

    private Response.Builder evaluate(OwnedCustomer customer, RequestView view, Change.Builder change) {
        Request request = view.toMessage();
        return switch (request.getCommandCase()) {
            case CREATE_CUSTOMER -> placements.create(customer, request.getCreateCustomer(), change);
            case REHOME -> placements.rehome(customer, request, change);
            case START_MOVE -> placements.startMove(customer, request, change);
            default -> evaluateTransaction(customer, view, change);
        };
    }

    private Response.Builder evaluateTransaction(OwnedCustomer customer, RequestView request, Change.Builder change) {
        long version = customer.getLatestHeader().getVersion() + 1;
        ProtoWriter result = responses.beginResponse();
        try {
            Failure failure = evaluator.evaluate(request, customer::readLatestRecord, version, result);
            if (failure != null) {
                return Response.newBuilder().setFailure(failure);
            }
            for (int index = 0; index < evaluator.getMutationCount(); index++) {
                change.addMutations(evaluator.getMutation(index).toMessage());
            }
            change.getHeaderBuilder().setVersion(version);
            return result.getSlice().parseMessage(Response.parser()).toBuilder();
        } finally {
            evaluator.clear();
            responses.discardResponse();
        }
    }

    /** Returns why the write cannot be accepted now, or null. An erase is accepted on a full disk, since it frees space. */
    private Response.@Nullable Builder checkAdmission(OwnedCustomer customer, Request request) {
        if (!Requests.isErase(request) && !customer.admitsContents() && !isReplay(customer, request)) {
            Response.Builder refusal = Failures.createUnavailable("too few replicas have free disk space");
            refusal.getFailureBuilder().setOutOfSpace(customer.isSpaceExhausted());
            return markResidence(refusal, customer.getAppliedHeader());
        }
        if (customer.countGroupProposals() >= settings.maxPendingRequests()
                || customer.getLeader().getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES
                || health.isBacklogged()) {
            return Failures.create(FailureCode.FAILURE_CODE_OVERLOADED, "too many writes are in progress");
        }
        return null;
    }

    /** A replay writes nothing, and it is how a caller learns the outcome of a write from before the disks filled. */
    private boolean isReplay(OwnedCustomer customer, Request request) {
        Response.Builder answer = deduplicator.findAnswer(customer, request);
        return answer != null && answer.getFailure().getCode() != FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH;
    }

    static void propose(
            OwnedCustomer customer,
            Change.Builder change,
            Response.Builder response,
            Consumer<Response.Builder> responder) {
        markResidence(
                response, change.getHeaderBuilder().hasPlacement() ? change.getHeader() : customer.getAppliedHeader());
        customer.propose(
                change,
                committed -> responder.accept(
                        committed
                                ? response
                                : Failures.create(
                                        FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                                        "the leader changed before the write was committed")));
    }

    private static Response.Builder markResidence(Response.Builder response, CustomerHeader header) {
        return response.setResident(Customers.isResident(header))
                .setHome(header.getPlacement().getHome());
    }
}
