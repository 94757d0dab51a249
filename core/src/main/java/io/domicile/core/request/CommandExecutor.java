package io.domicile.core.request;

import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.core.customer.Failures;
import io.domicile.core.expiry.RecordExpirer;
import io.domicile.core.feed.CustomerChangeReader;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.move.Locator;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.TimeExchange;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.state.LossMarks;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.UndecidedClockException;
import io.domicile.core.transaction.AuditExecutor;
import io.domicile.core.transaction.ControlExecutor;
import io.domicile.core.transaction.PartExecutor;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.storage.LogPriority;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a request at the customer's accepting home. A read sees applied state. */
public final class CommandExecutor {
    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final RecordStore store;
    private final Incarnations incarnations;
    private final Locator locator;
    private final ExportSessions exports;
    private final ResponseWriter responses;
    private final ResultStore results;
    private final PlacementCommands placements;
    private final HomeAdvisor homeAdvisor;
    private final ReadExecutor reads;
    private final WriteExecutor writes;
    private final ControlExecutor controls;
    private final AuditExecutor audits;
    private final RecordExpirer expirer;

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
            Locator locator,
            ExportSessions exports,
            ResponseWriter responses) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.responses = responses;
        this.store = store;
        this.incarnations = incarnations;
        this.locator = locator;
        this.exports = exports;
        results = new ResultStore(localShard, settings, clock, counters, steadyClock, store);
        homeAdvisor = new HomeAdvisor(localShard, settings, clock);
        placements = new PlacementCommands(localShard, clock, counters, incarnations, driver, store);
        reads = new ReadExecutor(
                localShard, store, new CustomerChangeReader(localShard, settings, store), exports, driver, responses);
        writes = new WriteExecutor(
                localShard,
                incarnations,
                settings,
                counters,
                health,
                store,
                results,
                placements,
                new PartExecutor(localShard, counters, incarnations),
                responses);
        controls = new ControlExecutor(localShard, counters, store, incarnations);
        expirer = new RecordExpirer(store, counters);
        audits = new AuditExecutor(store, incarnations, locator);
    }

    Response.@Nullable Builder checkClientStep(OwnedCustomer customer, TransactionControl control) {
        return controls.checkClientStep(customer, control);
    }

    void prefetchBatch(List<RequestView> batch) {
        homeAdvisor.prefetchStreaks(batch);
        store.prefetchRequests(batch);
    }

    void trimExportSessions() {
        exports.trimSessions();
    }

    /** Returns the size of the records that all requests have read. */
    long getReadByteCount() {
        return reads.getReadByteCount() + writes.getReadByteCount() + results.getReadByteCount();
    }

    long getLargeBlockByteCount() {
        return store.getLargeBlockByteCount();
    }

    /** Answers a probe for a resident customer. */
    void confirmResidence(Placement placement, RequestView request, Responder responder) {
        reads.sendPlacement(placement, request, responder);
    }

    /** Makes the reads that {@link #execute} will probably make, and ignores their results. */
    void tryReads(RequestView request) {
        if (awaitsDeletion(request)) {
            return;
        } else if (request.hasScan()) {
            reads.tryScan(request);
            if (request.isAwaitingExpiry() && request.getScan().isExport()) {
                expirer.tryFirstReads(
                        new Digest(request.getDigestHigh(), request.getDigestLow()), clock.getWallMillis());
            }
        } else if (request.readsCustomerChanges()) {
            reads.tryCustomerChanges(request);
        }
        if (request.hasTransactionControl()) {
            controls.tryReads(
                    Requests.getDigest(request.toMessage()), request.toMessage().getTransactionControl());
        } else if (request.hasTransactionAudit()) {
            audits.tryReads(
                    Requests.getDigest(request.toMessage()), request.toMessage().getTransactionAudit());
        }
        TrialReads.readRecords(store, request);
        if (request.isWrite()) {
            results.tryReads(request);
        }
    }

    /** Answers {@code request}, now or later, or returns false if it must wait for the customer's next change. */
    boolean execute(OwnedCustomer customer, RequestView request, Responder responder) {
        if (awaitsDeletion(request)) {
            return false;
        }
        try {
            return request.computeReadLimit() > 0
                    ? executeWithReadLimit(customer, request, responder)
                    : executeCommand(customer, request, responder);
        } catch (ExpiredRecordException e) {
            boolean hasFullBatch = e.getKeys().size() >= RecordExpirer.MAX_BATCH_SIZE;
            if (e.getKeys().isEmpty()) {
                hasFullBatch = expirer.deleteFirstRecords(customer, ReadExecutor.getMaxBatchCount(request));
            } else {
                expirer.deleteRecords(customer, e.getKeys());
            }
            if (!customer.getMedianClock().isDecided() && !customer.hasProposals()) {
                return refuseForClocks(request, responder);
            }
            if (request.hasScan() && hasFullBatch) {
                request.markAwaitingExpiry();
                expirer.trackDeletion(customer);
            }
            return false;
        } catch (UndecidedClockException _) {
            return refuseForClocks(request, responder);
        }
    }

    /** Each change wakes all scans and exports of the customer. Once one has found a whole batch expired, the others need not repeat its reads. */
    private boolean awaitsDeletion(RequestView request) {
        return request.isAwaitingExpiry()
                && expirer.hasTrackedDeletion(new Digest(request.getDigestHigh(), request.getDigestLow()));
    }

    private boolean refuseForClocks(RequestView request, Responder responder) {
        counters.count(Counter.OPERATIONS_REFUSED);
        responses.sendResponse(
                responder,
                request.getCallId(),
                Failures.createUnavailable(
                        "the request depends on a deadline, but one region is unreachable and the wall clocks of the"
                                + " other two disagree"));
        return true;
    }

    private boolean executeWithReadLimit(OwnedCustomer customer, RequestView request, Responder responder) {
        store.setReadLimit(request.computeReadLimit());
        try {
            return executeCommand(customer, request, responder);
        } catch (ReadLimitException _) {
            // A request reads before it proposes or answers, so it has had no effect.
            if (request.isWrite() && !customer.tryConfirmByQuorum()) {
                return false;
            }
            counters.count(Counter.READ_LIMITS_EXCEEDED);
            responses.sendResponse(
                    responder,
                    request.getCallId(),
                    Failures.create(
                            FailureCode.FAILURE_CODE_TOO_LARGE,
                            "the request would read more than its limit of " + request.computeReadLimit() + " bytes"));
            return true;
        } finally {
            store.setReadLimit(0);
        }
    }

    private boolean executeCommand(OwnedCustomer customer, RequestView request, Responder responder) {
        Residence residence = customer.getPlacement().getResidence();
        boolean resident = Customers.isResident(customer.getPlacement());
        if (request.refersToMove()) {
            return tryMoveCommand(customer, request.toMessage(), responder);
        } else if (request.hasTransactionControl()) {
            return controls.execute(
                    customer,
                    request.toMessage().getTransactionControl(),
                    responses.bindCall(responder, request.getCallId()));
        } else if (request.hasTransactionAudit()) {
            return audits.execute(
                    customer,
                    request.toMessage().getTransactionAudit(),
                    responses.bindCall(responder, request.getCallId()));
        } else if (request.sharesTime()) {
            responses.sendResponse(
                    responder,
                    request.getCallId(),
                    TimeExchange.answerRequest(customer.getPartition().getHybridClock(), request.toMessage()));
        } else if (incarnations.isSearchPending() && awaitsSearch(customer, request)) {
            counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
            responses.sendResponse(
                    responder,
                    request.getCallId(),
                    Failures.createUnavailable(
                            "'region recover' has not finished its search for partial transactions; if it was"
                                    + " interrupted, an operator must repeat it"));
        } else if (request.refersToDuplicate()) {
            return tryDuplicateCommand(customer, request, responder);
        } else if (residence == Residence.RESIDENCE_PREPARED) {
            return false;
        } else if (!resident && !acceptsWhileAbsent(request.toMessage(), customer.getAppliedHeader())) {
            // The denial of a probe also ends the writes and quorum reads that wait for it.
            boolean needsQuorum = request.hasProbe() ? !request.toMessage().getAcceptsLeaseDenial() : request.isWrite();
            if (needsQuorum && !customer.tryConfirmByQuorum()) {
                return false;
            }
            answerAbsent(customer, request, responses.bindCall(responder, request.getCallId()));
        } else if (PlacementCommands.withholdsKey(request)) {
            responses.sendResponse(responder, request.getCallId(), PlacementCommands.requestKey());
        } else if (request.hasRestoreRecords() && store.isCustomerDamaged(customer.getDigest())) {
            // It waits until every other replica has said whether it can repair the customer.
            return customer.hasLostRecords() && writes.executeWrite(customer, request, responder);
        } else if (Quarantine.isQuarantined(customer.getPlacement())
                && !QuarantineCommands.acceptsRequest(customer, request.toMessage())) {
            counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
            responses.sendResponse(
                    responder, request.getCallId(), Refusals.describeQuarantine(customer.getPlacement()));
        } else if (resident && awaitsAcceptance(customer, request)) {
            acceptRollback(customer);
            return false;
        } else if (resident && awaitsTransactions(customer, request)) {
            return false;
        } else if (resident && followTraffic(customer, request)) {
            return false;
        } else if (!request.isWrite()) {
            if (!reads.executeRead(customer, request, responder)) {
                return false;
            }
            counters.count(Counter.OPERATIONS_SERVED, request.isDataOperation() ? 1 : 0);
        } else if (residence == Residence.RESIDENCE_FROZEN || customer.isAtVersionLimit()) {
            return false;
        } else {
            long startNanos = clock.getNowNanos();
            if (!writes.executeWrite(customer, request, responder)) {
                return false;
            }
            counters.count(Counter.WRITES_EXECUTED);
            counters.count(Counter.WRITE_EXECUTION_NANOS, clock.getNowNanos() - startNanos);
        }
        return true;
    }

    /** Returns whether {@code request} could use half of a transaction, or remove a link, a quarantine or the mark of a rollback. */
    private static boolean awaitsSearch(OwnedCustomer customer, RequestView request) {
        boolean isRolledBack = LossMarks.needsAcceptance(customer.getPlacement());
        return !request.isForCatalog()
                && switch (request.getCommandCase()) {
                    case TRANSACTION, SCAN, CREATE_CUSTOMER, PREPARE_RESTORE, RESTORE_RECORDS, RELEASE_CUSTOMER -> true;
                    case START_MOVE ->
                        isRolledBack || !request.toMessage().getStartMove().getPurge();
                    default -> isRolledBack && Requests.needsIntactRecords(request.toMessage());
                };
    }

    /** Returns whether {@code request} must wait for a transaction across customers, or for an overdue write. A part first looks for its stored result. */
    private static boolean awaitsTransactions(OwnedCustomer customer, RequestView request) {
        if (customer.hasLostRecords() && Requests.unblocksErasure(request.toMessage())) {
            return false;
        } else if (!request.isWrite()) {
            return (customer.isLockedForReads() || customer.hasOverdueWrite())
                    && Requests.needsIntactRecords(request.toMessage());
        } else if (request.hasRestoreRecords()
                && request.toMessage().getRestoreRecords().getPreviousEpoch() != 0
                && !customer.isLockedForWrites()) {
            // A later part of a restore clears nothing, so the decisions that the first has kept may stay open.
            return false;
        } else if (!request.hasTransaction()
                && (request.hasRestoreRecords() || Requests.isErase(request.toMessage()))) {
            // The intent and the decisions of a customer without intact records cannot be completed.
            return !customer.hasLostRecords() && !customer.tryDrainTransactions();
        }
        return customer.isLockedForWrites() && !request.hasPart();
    }

    private boolean tryMoveCommand(OwnedCustomer customer, Request request, Responder caller) {
        Consumer<Response.Builder> responder = responses.bindCall(caller, request.getCallId());
        if (request.hasGetMove()) {
            responder.accept(placements.getMove(customer, request.getGetMove().getAttempt()));
            return true;
        }
        Change.Builder change = customer.createChange();
        Response.Builder response =
                placements.abortMove(customer, request.getAbortMove().getAttempt(), change);
        if (change.getHeader().hasPlacement()) {
            writes.proposeChange(customer, change, response.build(), caller, request.getCallId());
        } else if (customer.tryConfirmByQuorum()) {
            responder.accept(response);
        } else {
            return false;
        }
        return true;
    }

    private boolean tryDuplicateCommand(OwnedCustomer customer, RequestView request, Responder responder) {
        Placement placement = customer.getPlacement();
        if (!Quarantine.isDuplicate(placement)) {
            if (!customer.tryConfirmByQuorum()) {
                return false;
            }
            // An erased customer stores no result, and the goal of the earlier attempt is reached.
            boolean isRepeatedErasure = !request.hasScan() && request.getAfterUnknownOutcome();
            responses.sendResponse(
                    responder,
                    request.getCallId(),
                    isRepeatedErasure
                            ? placements.describe(placement)
                            : Failures.create(
                                    FailureCode.FAILURE_CODE_CONDITION_FAILED,
                                    localShard.getJurisdiction().name() + " has no duplicate of the customer"));
        } else if (request.hasScan()) {
            return reads.executeRead(customer, request, responder);
        } else {
            writes.proposeChange(
                    customer,
                    QuarantineCommands.eraseDuplicate(placement, customer.createChange()),
                    placements.describe(placement).build(),
                    responder,
                    request.getCallId());
        }
        return true;
    }

    /** An intent can be stuck, so it does not delay the requests that need no records, such as an erasure or a locate. */
    private boolean awaitsAcceptance(OwnedCustomer customer, RequestView request) {
        return LossMarks.needsAcceptance(customer.getPlacement())
                && (request.isForCatalog() || !incarnations.isSearchPending())
                && (!customer.isLockedForWrites()
                        || (Requests.needsIntactRecords(request.toMessage()) && !customer.hasLostRecords()));
    }

    /**
     * Separates the writes that were evaluated on the lost state from those that follow. The request waits for it. An intent
     * is such a write, so it is resolved first: its commit sets {@code has_gap}.
     */
    private static void acceptRollback(OwnedCustomer customer) {
        if (customer.getLeader().isServing() && !customer.isLockedForWrites()) {
            Placement placement = customer.getPlacement();
            Change.Builder change = customer.createChange().setAcceptedSequence(placement.getIntactSequence());
            change.getHeaderBuilder().setPlacement(placement.toBuilder().clearIntactSequence());
            customer.propose(change, Completion.IGNORE);
        }
    }

    private static boolean acceptsWhileAbsent(Request request, CustomerHeader header) {
        return request.hasCreateCustomer()
                ? header.getSequence() == 0
                : (Requests.isErase(request)
                                || request.hasPrepareRestore()
                                || request.hasListHolds()
                                || request.hasRemoveHold())
                        && header.getPlacement().getLost();
    }

    private void answerAbsent(OwnedCustomer customer, RequestView view, Consumer<Response.Builder> responder) {
        Request request = view.toMessage();
        Response.Builder response = null;
        if (request.hasCreateCustomer()) {
            response = results.findTombstoneAnswer(customer, view);
            if (response == null) {
                response = placements.create(customer, request.getCreateCustomer(), customer.createChange());
            }
        } else if (request.hasStartMove()) {
            response = results.findTombstoneAnswer(customer, view);
            Response.Builder departure = response != null ? null : placements.findDeparture(customer, request);
            if (departure != null && PlacementCommands.mayFollowDeparture(request)) {
                answerIfAtDestination(customer, request, departure, responder);
                return;
            }
            response = response != null ? response : departure;
        }
        if (response == null) {
            response = describeAbsence(customer, request);
        }
        if (customer.getHeader().getSequence() == 0
                && (Requests.isErase(request) || request.getStartMove().getPurge() || request.hasPrepareRestore())
                && response.getFailure().getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND) {
            response = Objects.requireNonNullElse(placements.markIfForgotten(customer), response);
        }
        if (request.hasLocate() && response.getFailure().getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION) {
            locator.locate(customer.getDigest(), response.getFailure(), responder);
        } else {
            responder.accept(response);
        }
    }

    /** Once the customer has moved on, {@code departure} would report a new request as done. */
    private void answerIfAtDestination(
            OwnedCustomer customer, Request request, Response.Builder departure, Consumer<Response.Builder> responder) {
        Response.Builder absence = describeAbsence(customer, request);
        String destination = request.getStartMove().getDestinationJurisdiction();
        int attempt = customer.getPlacement().getAttempt();
        locator.locateArrival(customer.getDigest(), absence.getFailure(), attempt, location -> {
            if (location.hasFailure()
                    && location.getFailure().getCode() != FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND) {
                responder.accept(location);
            } else {
                responder.accept(location.getPlacement().getJurisdiction().equals(destination) ? departure : absence);
            }
        });
    }

    private Response.Builder describeAbsence(OwnedCustomer customer, Request request) {
        return Refusals.describeAbsence(
                customer.getAppliedHeader(),
                request.getIssuer(),
                localShard.getJurisdiction().name());
    }

    void setFailingBack(boolean failingBack) {
        homeAdvisor.setFailingBack(failingBack);
    }

    /** Re-homes the customer if its traffic has moved. The request that triggers it waits, and is then redirected. */
    private boolean followTraffic(OwnedCustomer customer, RequestView request) {
        if (!request.hasClientRegion()
                || request.getKeepHome()
                || !request.needsResidence()
                || !homeAdvisor.observeRequest(customer, request.getClientRegion())
                || !customer.getLeader().isServing()
                || customer.isLockedForWrites()
                || customer.getLeader().isBlockedByStall()
                // Nothing waits for this change, so it must not take the log space of erasures.
                || !customer.admitsContents()
                || !customer.admitsChange(LogPriority.EXPIRY)) {
            return false;
        }
        counters.count(Counter.HOMES_FOLLOWED);
        Change.Builder change = customer.createChange();
        placements.release(
                customer, request.getClientRegion(), customer.getPlacement().getPinned(), change);
        customer.propose(change, Completion.IGNORE);
        return true;
    }
}
