package io.domicile.core.request;

import io.domicile.core.catalog.Catalog;
import io.domicile.core.command.Evaluation;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.customer.Failures;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.LogPriority;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Decides whether a shard has the disk space, the log capacity and the memory for a write. */
final class WriteLimits {
    static final Response NO_RESULT_MEMORY = Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED, "too many writes with large results are in progress")
            .build();

    private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

    /** The limit on the number of pending requests bounds the memory of results up to this size. */
    private static final int SMALL_RESULT_BYTES = 1 << 10;

    /** Results up to this size have memory of their own, so that large ones cannot displace them. */
    private static final int ORDINARY_RESULT_BYTES = 64 << 10;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final ShardHealth health;
    private final RecordStore store;
    private final ResultStore results;
    private final ResponseWriter responses;

    WriteLimits(
            LocalShard localShard,
            ShardSettings settings,
            ShardHealth health,
            RecordStore store,
            ResultStore results,
            ResponseWriter responses) {
        this.localShard = localShard;
        this.settings = settings;
        this.health = health;
        this.store = store;
        this.results = results;
        this.responses = responses;
    }

    /** Returns why the write cannot be accepted now, or null. It can add the residence of a refused customer to {@code evaluation}. */
    Response.@Nullable Builder checkCapacity(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        if (!customer.admitsContents()
                && !isAdmittedOnFullDisk(customer, request)
                && !isLookup(request)
                && !isReplay(customer, request)) {
            Response.Builder refusal = Failures.createUnavailable("too few replicas have free disk space");
            refusal.getFailureBuilder().setOutOfSpace(customer.isSpaceExhausted());
            evaluation.addResidence(customer.getPlacement());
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
                evaluation.addResidence(customer.getPlacement());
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

    /** Returns whether the shard has memory to retain {@code response} until a commit. */
    boolean admitsResult(ProtoWriter response) {
        return response.getLength() <= getMaxResultBytes();
    }

    /**
     * Returns whether {@code request} reads a value that {@link #admitsResult} would refuse. It reads no such value, so that
     * refusals do not take the time that the commits need.
     */
    boolean readsLargeValue(RequestView request) {
        if (!request.hasTransaction() || getMaxResultBytes() == Integer.MAX_VALUE) {
            return false;
        }
        store.setReadLimit(getMaxResultBytes());
        try {
            TransactionEvaluator.tryReads(store, request);
            return false;
        } catch (ReadLimitException _) {
            return true;
        } finally {
            store.setReadLimit(request.computeReadLimit());
        }
    }

    /** Such a part only reads a marker or another customer's key. No attempt of it has an effect, so it needs no fence. */
    static boolean isLookup(RequestView request) {
        return request.hasPart()
                && request.getPart().hasFailure()
                && request.getIdempotencyKey().isEmpty();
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

    /** An erase frees space, and a revocation must not wait for any. Periodic reports would leave no log space for either. */
    private static boolean isAdmittedOnFullDisk(OwnedCustomer customer, RequestView request) {
        return request.hasTransaction()
                ? request.isForCatalog()
                        && !Catalog.accessesReport(request.toMessage().getTransaction())
                        && customer.admitsChange(LogPriority.CATALOG_EDIT)
                : Requests.isErase(request.toMessage()) && customer.admitsErasure();
    }

    /** A replay writes nothing, and it is how a caller learns the outcome of a write from before the disks filled or stalled. */
    private boolean isReplay(OwnedCustomer customer, RequestView request) {
        Response.Builder answer = results.findAnswer(customer, request);
        return answer != null && answer.getFailure().getCode() != FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH;
    }
}
