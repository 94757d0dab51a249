package io.domicile.core.move;

import io.domicile.core.partition.Customers;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LocateOutcome;
import io.domicile.protocol.wire.LocateQuery;
import io.domicile.protocol.wire.LocateReply;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds a customer who lives abroad by following tombstones from one jurisdiction to the next, by digest. */
public final class Locator {
    private static final long TIMEOUT_MILLIS = 1_400;

    private static final class Query {
        final Digest digest;
        final Failure localHint;
        final long deadlineMillis;
        final Consumer<Response.Builder> responder;
        String jurisdiction;
        int sendCount;
        long resendMillis;

        Query(Digest digest, Failure localHint, long deadlineMillis, Consumer<Response.Builder> responder) {
            this.digest = digest;
            this.localHint = localHint;
            this.deadlineMillis = deadlineMillis;
            this.responder = responder;
            jurisdiction = localHint.getHintJurisdiction();
        }
    }

    private final ShardContext context;
    private final Border border;
    private final Map<Long, Query> queries = new LinkedHashMap<>();

    public Locator(ShardContext context, Border border) {
        this.context = context;
        this.border = border;
    }

    /** Starts at the jurisdiction that {@code localHint}, this jurisdiction's refusal, names. */
    public void locate(Digest digest, Failure localHint, Consumer<Response.Builder> responder) {
        Query query = new Query(digest, localHint, context.getNowMillis() + TIMEOUT_MILLIS, responder);
        if (queries.size() >= context.getSettings().maxPendingRequests()) {
            fail(query, FailureCode.FAILURE_CODE_OVERLOADED, "too many searches abroad are in progress");
        } else {
            start(query);
        }
    }

    public void tick() {
        long nowMillis = context.getNowMillis();
        for (Long queryId : queries.isEmpty() ? List.<Long>of() : List.copyOf(queries.keySet())) {
            Query query = queries.get(queryId);
            if (query != null && nowMillis >= query.deadlineMillis) {
                queries.remove(queryId);
                fail(query, FailureCode.FAILURE_CODE_UNAVAILABLE, "jurisdiction " + query.jurisdiction + " is silent");
            } else if (query != null && nowMillis >= query.resendMillis) {
                send(queryId, query);
            }
        }
    }

    void receiveQuery(OwnedCustomer customer, BorderMessage message) {
        Placement placement = customer.getPlacement();
        LocateReply.Builder reply =
                LocateReply.newBuilder().setQueryId(message.getLocate().getQueryId());
        if (Customers.isResident(customer.getAppliedHeader())) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_RESIDENT)
                    .setHome(placement.getHome())
                    .setEpoch(placement.getEpoch())
                    .setPinned(placement.getPinned());
        } else if (placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_MOVING);
        } else if (placement.getErased()) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_ERASED);
        } else if (!placement.getHintJurisdiction().isEmpty()) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_ELSEWHERE)
                    .setHintNodeId(border.findReplica(placement.getHintJurisdiction(), customer.getDigest(), 0));
        }
        border.sendReply(message, BorderMessage.newBuilder().setLocateReply(reply));
    }

    void receiveReply(BorderMessage message) {
        LocateReply reply = message.getLocateReply();
        Query query = queries.remove(reply.getQueryId());
        if (query == null) {
            return;
        }
        border.recordReply(message);
        if (reply.getOutcome() == LocateOutcome.LOCATE_OUTCOME_RESIDENT) {
            query.responder.accept(Response.newBuilder()
                    .setPlacement(PlacementResult.newBuilder()
                            .setJurisdiction(query.jurisdiction)
                            .setHome(reply.getHome())
                            .setEpoch(reply.getEpoch())
                            .setPinned(reply.getPinned())));
        } else if (reply.getOutcome() == LocateOutcome.LOCATE_OUTCOME_UNKNOWN_CUSTOMER
                || reply.getOutcome() == LocateOutcome.LOCATE_OUTCOME_ERASED) {
            query.responder.accept(Response.newBuilder()
                    .setFailure(Requests.createFailure(
                            FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND, "the customer does not exist")));
        } else if (reply.getOutcome() == LocateOutcome.LOCATE_OUTCOME_ELSEWHERE
                && border.isForeign(reply.getHintNodeId())) {
            query.jurisdiction = border.getJurisdiction(reply.getHintNodeId());
            start(query);
        } else {
            fail(query, FailureCode.FAILURE_CODE_MOVING, "the customer is moving between jurisdictions");
        }
    }

    /** Each hop has its own id, so that a repeated reply of an earlier hop is ignored. */
    private void start(Query query) {
        long queryId = context.getHost().random().nextLong();
        queries.put(queryId, query);
        query.sendCount = 0;
        send(queryId, query);
    }

    private void send(long queryId, Query query) {
        BorderMessage.Builder message =
                BorderMessage.newBuilder().setLocate(LocateQuery.newBuilder().setQueryId(queryId));
        border.sendControl(query.jurisdiction, query.digest, message, query.sendCount++);
        query.resendMillis = context.getNowMillis() + Border.getRetryMillis(query.sendCount);
    }

    private static void fail(Query query, FailureCode code, String detail) {
        query.responder.accept(Response.newBuilder()
                .setFailure(query.localHint.toBuilder().setCode(code).setDetail(detail)));
    }
}
