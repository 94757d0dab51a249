package io.domicile.core.request;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.move.Locator;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.partition.Completion;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request at the customer's accepting home. A read sees applied state. A write is evaluated against applied plus
 * pending state, so writes to one record pipeline, and is answered once everything that it saw or wrote is committed.
 */
public final class CommandExecutor {
    private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final RecordStore store;
    private final Locator locator;
    private final Deduplicator deduplicator;
    private final PlacementCommands placements;
    private final HomeAdvisor homeAdvisor;

    public CommandExecutor(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            SteadyClock steadyClock,
            Counters counters,
            ShardHealth health,
            RecordStore store,
            Incarnations incarnations,
            MoveDriver driver,
            Locator locator) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.store = store;
        this.locator = locator;
        deduplicator = new Deduplicator(settings, clock, counters, steadyClock);
        homeAdvisor = new HomeAdvisor(localShard, settings, clock);
        placements = new PlacementCommands(localShard, clock, counters, incarnations, driver);
    }

    Response.Builder confirmResidence(CustomerHeader header) {
        return markResidence(placements.describe(header.getPlacement()), header);
    }

    /** Answers {@code request}, now or later, or returns false if it must wait for the customer's next change. */
    boolean execute(OwnedCustomer customer, Request request, Consumer<Response.Builder> responder) {
        CustomerHeader header = customer.getAppliedHeader();
        Residence residence = header.getPlacement().getResidence();
        if (request.hasGetMove()) {
            responder.accept(placements.getMove(customer, request.getGetMove().getAttempt()));
        } else if (request.hasAbortMove()) {
            Change.Builder change = customer.createChange();
            Response.Builder response =
                    placements.abortMove(customer, request.getAbortMove().getAttempt(), change);
            if (change.getHeader().hasPlacement()) {
                propose(customer, change, response, responder);
            } else {
                responder.accept(response);
            }
        } else if (residence == Residence.RESIDENCE_PREPARED) {
            return false;
        } else if (!Customers.isResident(header) && !acceptsWhileAbsent(request, header)) {
            answerAbsent(customer, request, responder);
        } else if (Customers.isResident(header) && followTraffic(customer, request)) {
            return false;
        } else if (!Requests.isWrite(request)) {
            responder.accept(markResidence(read(customer, request), header));
        } else if (residence == Residence.RESIDENCE_FROZEN) {
            return false;
        } else {
            long startNanos = clock.getNowNanos();
            write(customer, request, responder);
            counters.count(Counter.WRITES_EXECUTED);
            counters.count(Counter.WRITE_EXECUTION_NANOS, clock.getNowNanos() - startNanos);
        }
        return true;
    }

    private static boolean acceptsWhileAbsent(Request request, CustomerHeader header) {
        return request.hasCreateCustomer()
                ? header.getSequence() == 0
                : Requests.isErase(request) && header.getPlacement().getLost();
    }

    private void answerAbsent(OwnedCustomer customer, Request request, Consumer<Response.Builder> responder) {
        Response.Builder response = null;
        if (request.hasCreateCustomer()) {
            response = CreationResults.findAnswer(customer.getPlacement(), request);
            if (response == null) {
                response = placements.create(customer, request.getCreateCustomer(), customer.createChange());
            }
        } else if (request.hasStartMove()) {
            response = deduplicator.findMoveAnswer(customer, request);
            response = response != null ? response : placements.findDeparture(customer, request);
        }
        if (response == null) {
            response = Failures.describeAbsence(
                    customer.getAppliedHeader(),
                    request.getIssuer(),
                    localShard.getJurisdiction().name());
        }
        if (request.hasLocate() && response.getFailure().getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION) {
            locator.locate(customer.getDigest(), response.getFailure(), responder);
        } else {
            responder.accept(response);
        }
    }

    private Response.Builder read(OwnedCustomer customer, Request request) {
        return switch (request.getCommandCase()) {
            case TRANSACTION ->
                new TransactionEvaluator(
                                customer::getAppliedRecord,
                                customer.getAppliedHeader().getVersion())
                        .evaluate(request.getTransaction());
            case SCAN -> Response.newBuilder().setScan(ScanPage.read(store, customer.getDigest(), request.getScan()));
            default -> placements.describe(customer.getPlacement());
        };
    }

    private void write(OwnedCustomer customer, Request request, Consumer<Response.Builder> responder) {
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
            response = evaluate(customer, request, change);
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

    private Response.Builder evaluate(OwnedCustomer customer, Request request, Change.Builder change) {
        return switch (request.getCommandCase()) {
            case CREATE_CUSTOMER -> placements.create(customer, request.getCreateCustomer(), change);
            case REHOME -> placements.rehome(customer, request, change);
            case START_MOVE -> placements.startMove(customer, request, change);
            default -> {
                long version = customer.getLatestHeader().getVersion() + 1;
                TransactionEvaluator evaluator = new TransactionEvaluator(customer::getLatestRecord, version);
                Response.Builder response = evaluator.evaluate(request.getTransaction());
                if (!response.hasFailure()) {
                    change.addAllMutations(evaluator.getMutations())
                            .getHeaderBuilder()
                            .setVersion(version);
                }
                yield response;
            }
        };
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

    /** Re-homes the customer if its traffic has moved. The request that triggers it waits, and is then redirected. */
    private boolean followTraffic(OwnedCustomer customer, Request request) {
        if (!request.hasClientRegion()
                || !Requests.needsResidence(request)
                || !homeAdvisor.observeRequest(customer, request.getClientRegion())) {
            return false;
        }
        counters.count(Counter.HOMES_FOLLOWED);
        Change.Builder change = customer.createChange();
        placements.release(
                customer, request.getClientRegion(), customer.getPlacement().getPinned(), change);
        customer.propose(change, Completion.IGNORE);
        return true;
    }

    private static void propose(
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
