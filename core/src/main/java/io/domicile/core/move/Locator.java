package io.domicile.core.move;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.core.transaction.AuditEvaluator;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.core.transaction.LinkReader;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.LocateOutcome;
import io.domicile.protocol.wire.LocateQuery;
import io.domicile.protocol.wire.LocateReply;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionLink;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Finds a customer who lives abroad, by digest. It asks all other jurisdictions at once, so it needs only the one where
 * the customer resides. Only confirmed leaders answer, and a customer has one home, so the first that has it is right.
 */
public final class Locator implements AuditEvaluator.ForeignLinks {
    private static final long TIMEOUT_MILLIS = 1_400;

    private static final class Query {
        final Digest digest;
        final long deadlineMillis;
        final Consumer<Response.Builder> responder;

        /** The hint with the highest epoch so far. */
        final Failure.Builder hint;

        /** The jurisdictions that have not answered in this round. */
        final Set<String> awaitedJurisdictions = new LinkedHashSet<>();

        /** The hint when this round started. That jurisdiction knew the customer before it was asked, if any did. */
        String roundJurisdiction = "";

        /** If nonzero, a customer that arrived by another attempt counts as absent. */
        int expectedAttempt;

        /** With {@code links_after_time}, the answer for a resident has its links instead of its placement. */
        final LocateQuery.Builder message = LocateQuery.newBuilder();

        int sendCount;
        long resendMillis;

        Query(Digest digest, Failure localHint, long deadlineMillis, Consumer<Response.Builder> responder) {
            this.digest = digest;
            this.deadlineMillis = deadlineMillis;
            this.responder = responder;
            hint = localHint.toBuilder();
        }
    }

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final Border border;
    private final LinkReader links;
    private final Map<Long, Query> queries = new LinkedHashMap<>();

    public Locator(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            RandomGenerator random,
            Border border,
            LinkReader links) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.random = random;
        this.border = border;
        this.links = links;
    }

    /** {@code localHint} is this jurisdiction's refusal. A failure carries it, or a newer hint. */
    public void locate(Digest digest, Failure localHint, Consumer<Response.Builder> responder) {
        locateArrival(digest, localHint, 0, responder);
    }

    /** Like {@link #locate}, but answers with the hint unless a nonzero {@code expectedAttempt} brought the customer. */
    public void locateArrival(
            Digest digest, Failure localHint, int expectedAttempt, Consumer<Response.Builder> responder) {
        Query query = new Query(digest, localHint, clock.getNowMillis() + TIMEOUT_MILLIS, responder);
        query.expectedAttempt = expectedAttempt;
        startQuery(query);
    }

    /** Answers with the links after {@code afterTime} of a customer who has left. One who is erased or lost has none. */
    @Override
    public void fetchLinks(Digest digest, Placement placement, long afterTime, Consumer<Response.Builder> responder) {
        startLinkQuery(
                digest,
                placement,
                LocateQuery.newBuilder().setLinksAfterTime(afterTime).build(),
                responder);
    }

    /** Has the present jurisdiction of a customer quarantine it for {@code link}. The page is incomplete unless that has confirmed it. */
    @Override
    public void quarantineAbroad(
            Digest digest, Placement placement, TransactionLink link, Consumer<Response.Builder> responder) {
        LocateQuery.Builder message = LocateQuery.newBuilder();
        message.getPartialLinkBuilder()
                .setNonce(link.getNonce())
                .setDecisionTime(link.getDecisionTime())
                .setIsRestore(link.getIsRestore());
        startLinkQuery(digest, placement, message.build(), responder);
    }

    private void startLinkQuery(
            Digest digest, Placement placement, LocateQuery message, Consumer<Response.Builder> responder) {
        Failure hint = Failure.newBuilder()
                .setHintJurisdiction(placement.getHintJurisdiction())
                .setHintEpoch(placement.getEpoch())
                .build();
        Query query = new Query(digest, hint, clock.getNowMillis() + TIMEOUT_MILLIS, response -> {
            if (response.getFailure().getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND) {
                response.setLinkPage(LinkPage.newBuilder().setIsErased(true));
            }
            responder.accept(response);
        });
        query.message.mergeFrom(message);
        startQuery(query);
    }

    private void startQuery(Query query) {
        if (queries.size() >= settings.maxPendingRequests()) {
            fail(query, FailureCode.FAILURE_CODE_OVERLOADED, "too many searches abroad are in progress");
        } else {
            startRound(query);
        }
    }

    /** Returns the answer for a customer whose records {@code jurisdiction} has lost. */
    public static Response.Builder describeLoss(String jurisdiction) {
        return Response.newBuilder()
                .setFailure(Requests.createFailure(
                        FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND,
                        "the customer is quarantined as lost: its records were lost when " + jurisdiction
                                + " was recovered; an operator must run 'customer restore' or 'customer erase'"));
    }

    public void tick() {
        long nowMillis = clock.getNowMillis();
        for (Long queryId : queries.isEmpty() ? List.<Long>of() : List.copyOf(queries.keySet())) {
            Query query = queries.get(queryId);
            if (query != null && nowMillis >= query.deadlineMillis) {
                queries.remove(queryId);
                fail(
                        query,
                        FailureCode.FAILURE_CODE_UNAVAILABLE,
                        "jurisdiction " + query.hint.getHintJurisdiction() + " is silent");
            } else if (query != null && nowMillis >= query.resendMillis) {
                send(queryId, query);
            }
        }
    }

    /** Makes the reads of {@link #receiveQuery} as a trial. */
    void tryReads(BorderMessage message) {
        if (message.getLocate().hasLinksAfterTime()) {
            links.readAllStays(Border.getDigest(message), message.getLocate().getLinksAfterTime());
        } else if (message.getLocate().hasPartialLink()) {
            links.hasPart(Border.getDigest(message), message.getLocate().getPartialLink());
        }
    }

    /** Returns false if it must run again. */
    boolean receiveQuery(OwnedCustomer customer, BorderMessage message) {
        Placement placement = customer.getPlacement();
        LocateReply.Builder reply =
                LocateReply.newBuilder().setQueryId(message.getLocate().getQueryId());
        if (Customers.isResident(customer.getAppliedHeader())) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_RESIDENT)
                    .setArrivalAttempt(
                            Moves.getArrivalAttempt(customer.getAppliedHeader().getGeneration(), placement))
                    .setHome(placement.getHome())
                    .setEpoch(placement.getEpoch())
                    .setPinned(placement.getPinned());
            if (message.getLocate().hasLinksAfterTime() && !customer.hasLostRecords()) {
                LinkPage page = links.readAllStays(
                        customer.getDigest(), message.getLocate().getLinksAfterTime());
                if (page == null) {
                    customer.requestNextStep();
                    return false;
                }
                long activeMicros = customer.getHeader().getCommitTime()
                        - message.getLocate().getLinksAfterTime();
                reply.setLinks(page.toBuilder()
                        .setIsIncomplete(activeMicros > Limits.MIN_LINK_LIFETIME_MICROS
                                || EvidenceHorizons.mayLackLinks(
                                        placement, message.getLocate().getLinksAfterTime())));
            } else if (message.getLocate().hasPartialLink()
                    && !customer.hasLostRecords()
                    && links.hasPart(customer.getDigest(), message.getLocate().getPartialLink())) {
                // The sender repeats its query until it has a reply.
                reply.setLinks(LinkPage.getDefaultInstance());
                customer.propose(AuditEvaluator.createMark(customer), committed -> {
                    if (committed) {
                        border.sendReply(message, BorderMessage.newBuilder().setLocateReply(reply));
                    }
                });
                return true;
            }
        } else if (placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_MOVING);
        } else if (placement.getLost()) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_LOST);
        } else if (placement.getErased()) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_ERASED);
            if (message.getLocate().hasLinksAfterTime()) {
                reply.setLinks(
                        ErasedLinks.readAllStays(placement, message.getLocate().getLinksAfterTime()));
            }
        } else if (!placement.getHintJurisdiction().isEmpty()) {
            reply.setOutcome(LocateOutcome.LOCATE_OUTCOME_ELSEWHERE)
                    .setEpoch(placement.getEpoch())
                    .setHintNodeId(border.findReplica(placement.getHintJurisdiction(), customer.getDigest()));
        }
        border.sendReply(message, BorderMessage.newBuilder().setLocateReply(reply));
        return true;
    }

    void receiveReply(BorderMessage message) {
        LocateReply reply = message.getLocateReply();
        Query query = queries.get(reply.getQueryId());
        String jurisdiction = border.getJurisdiction(message.getOriginNodeId());
        if (query == null || !query.awaitedJurisdictions.remove(jurisdiction)) {
            return;
        }
        border.recordReply(message, query.digest.getInitialHome());
        LocateOutcome outcome = reply.getOutcome();
        if (outcome == LocateOutcome.LOCATE_OUTCOME_ELSEWHERE && reply.getEpoch() > query.hint.getHintEpoch()) {
            if (!border.isForeign(reply.getHintNodeId())) {
                queries.remove(reply.getQueryId());
                failAsMoving(query);
                return;
            }
            query.hint
                    .setHintJurisdiction(border.getJurisdiction(reply.getHintNodeId()))
                    .setHintEpoch(reply.getEpoch());
        }
        String hinted = query.hint.getHintJurisdiction();
        boolean isHintAwaited = query.awaitedJurisdictions.contains(hinted);
        if (outcome == LocateOutcome.LOCATE_OUTCOME_RESIDENT
                && query.expectedAttempt != 0
                && query.expectedAttempt != reply.getArrivalAttempt()) {
            query.responder.accept(Response.newBuilder().setFailure(query.hint));
        } else if (outcome == LocateOutcome.LOCATE_OUTCOME_RESIDENT
                && (query.message.hasLinksAfterTime() || query.message.hasPartialLink())) {
            query.responder.accept(Response.newBuilder()
                    .setLinkPage(
                            reply.hasLinks()
                                    ? reply.getLinks()
                                    : LinkPage.newBuilder()
                                            .setIsIncomplete(true)
                                            .build()));
        } else if (outcome == LocateOutcome.LOCATE_OUTCOME_RESIDENT) {
            query.responder.accept(Response.newBuilder()
                    .setPlacement(PlacementResult.newBuilder()
                            .setJurisdiction(jurisdiction)
                            .setHome(reply.getHome())
                            .setEpoch(reply.getEpoch())
                            .setPinned(reply.getPinned())));
        } else if (outcome == LocateOutcome.LOCATE_OUTCOME_ERASED && reply.hasLinks()) {
            query.responder.accept(Response.newBuilder().setLinkPage(reply.getLinks()));
        } else if (outcome == LocateOutcome.LOCATE_OUTCOME_ERASED
                || (outcome == LocateOutcome.LOCATE_OUTCOME_UNKNOWN_CUSTOMER
                        && jurisdiction.equals(query.roundJurisdiction))) {
            query.responder.accept(Response.newBuilder()
                    .setFailure(Requests.createFailure(
                            FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND, "the customer does not exist")));
        } else if (outcome == LocateOutcome.LOCATE_OUTCOME_LOST) {
            query.responder.accept(describeLoss(jurisdiction));
        } else if (isHintAwaited) {
            return;
        } else if (!hinted.equals(query.roundJurisdiction)) {
            // Its answer may be older than the customer's arrival there.
            startRound(query);
        } else {
            failAsMoving(query);
        }
        queries.remove(reply.getQueryId());
    }

    /** Each round has its own id, so that a repeated reply of an earlier round is ignored. */
    private void startRound(Query query) {
        long queryId = random.nextLong();
        queries.put(queryId, query);
        query.roundJurisdiction = query.hint.getHintJurisdiction();
        localShard.getTopology().jurisdictions().forEach(each -> query.awaitedJurisdictions.add(each.name()));
        query.awaitedJurisdictions.remove(localShard.getJurisdiction().name());
        query.sendCount = 0;
        send(queryId, query);
    }

    private void send(long queryId, Query query) {
        for (String jurisdiction : query.awaitedJurisdictions) {
            BorderMessage.Builder message = BorderMessage.newBuilder().setLocate(query.message.setQueryId(queryId));
            border.sendControl(jurisdiction, query.digest, query.digest.getInitialHome(), message, query.sendCount);
        }
        query.resendMillis = clock.getNowMillis() + ReplyTimer.computeRetryMillis(++query.sendCount);
    }

    private static void failAsMoving(Query query) {
        fail(query, FailureCode.FAILURE_CODE_MOVING, "the customer is moving between jurisdictions");
    }

    private static void fail(Query query, FailureCode code, String detail) {
        query.responder.accept(
                Response.newBuilder().setFailure(query.hint.setCode(code).setDetail(detail)));
    }
}
