package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.command.CommandSpec;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.customer.Failures;
import io.domicile.core.feed.FeedService;
import io.domicile.core.host.Responder;
import io.domicile.core.listing.CustomerLister;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.Session;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.residence.ResidencePublisher;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.routing.RoutedTask;
import io.domicile.core.routing.Router;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.transaction.ControlEvaluator;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.RelayedRequest;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a client's request, and gets it to the customer's accepting home or tells the client where that is. */
public final class RequestHandler {
    /** Answers a request that addresses the shard, during the call or later. */
    @FunctionalInterface
    public interface ShardCommands {
        void execute(Request request, Role role, Consumer<Response.Builder> responder);
    }

    private static final Set<Request.CommandCase> SHARD_COMMANDS = EnumSet.of(
            Request.CommandCase.GET_SHARD_STATUS,
            Request.CommandCase.RETIRE_DISK,
            Request.CommandCase.EXCHANGE_ERASURES,
            Request.CommandCase.FORCE_REBUILD,
            Request.CommandCase.RENEW_LEASES,
            Request.CommandCase.GET_TOPOLOGY);
    private static final long ISOLATION_MILLIS = 1_500;

    /** A leader that has been silent for longer is probably dead, so a request waits for its successor instead. */
    private static final long MAX_RELAY_SILENCE_MILLIS = 200;

    /** The year 3000. It keeps expiry times far from overflow. */
    private static final long MAX_REQUEST_TIME_MILLIS = 32_503_680_000_000L;

    private static final Response PAST_DEADLINE = Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED, "the request waited too long for its shard")
            .build();
    private static final Response HOT_CUSTOMER = Response.newBuilder()
            .setFailure(Failure.newBuilder()
                    .setCode(FailureCode.FAILURE_CODE_OVERLOADED)
                    .setDetail("the customer's requests exceed its share of the shard")
                    .setHotCustomer(true))
            .build();

    private final LocalShard localShard;
    private final Counters counters;
    private final Session session;
    private final Partitions partitions;
    private final Customers customers;
    private final Router router;
    private final CommandDispatcher dispatcher;
    private final Relay relay;
    private final HotCustomers hotCustomers;
    private final ResidencePublisher residence;
    private final CustomerLister lister;
    private final FeedService feed;
    private final ShardCommands operatorCommands;
    private final ResponseWriter responses;
    private final RequestExceptions exceptions;
    private final Slice[] jurisdictionNames;
    private final RequestView queuedRequest = new RequestView();
    private final HeaderView probedHeader = new HeaderView();

    /** The task of the request that is being received. It is replaced when a request has to wait. */
    private ClientTask reusableTask = new ClientTask();

    public RequestHandler(
            LocalShard localShard,
            Counters counters,
            Session session,
            Partitions partitions,
            Customers customers,
            Router router,
            CommandDispatcher dispatcher,
            ResponseWriter responses,
            Relay relay,
            HotCustomers hotCustomers,
            ResidencePublisher residence,
            CustomerLister lister,
            FeedService feed,
            ShardCommands operatorCommands) {
        this.localShard = localShard;
        this.counters = counters;
        this.session = session;
        this.partitions = partitions;
        this.customers = customers;
        this.router = router;
        this.residence = residence;
        this.lister = lister;
        this.feed = feed;
        this.operatorCommands = operatorCommands;
        this.dispatcher = dispatcher;
        this.relay = relay;
        this.hotCustomers = hotCustomers;
        this.responses = responses;
        exceptions = new RequestExceptions(localShard, counters, responses);
        jurisdictionNames = localShard.getTopology().jurisdictions().stream()
                .map(jurisdiction -> Slice.copyOf(ByteString.copyFromUtf8(jurisdiction.name())))
                .toArray(Slice[]::new);
    }

    /** Runs {@code submitter}, which passes any of {@code batch} to {@link #receive}. */
    public void receiveBatch(List<RequestView> batch, Runnable submitter) {
        dispatcher.prefetchBatch(batch);
        router.runBatch(submitter);
    }

    /** Answers {@code request} exactly once. A request that waits is copied. */
    public void receive(RequestView request, Role role, Responder responder) {
        counters.count(Counter.REQUESTS);
        Response.Builder answer = findShardAnswer(request, role);
        if (answer != null) {
            responses.sendResponse(responder, request.getCallId(), answer);
        } else if (SHARD_COMMANDS.contains(request.getCommandCase())) {
            executeShardCommand(request.toMessage(), role, responder);
        } else if (request.getCommandCase() == Request.CommandCase.LIST_CUSTOMERS) {
            Consumer<Response.Builder> call = responses.bindCall(responder, request.getCallId());
            lister.receiveRequest(
                    request.toMessage(),
                    request.getRemainingMillis(),
                    role.hasPermission(Permission.READ_FEED)
                                    && !request.toMessage().getListCustomers().getOmitsIds()
                            ? call
                            : response -> call.accept(CustomerLister.removeIds(response)));
        } else if (request.getCommandCase() == Request.CommandCase.READ_CHANGES) {
            feed.receiveRequest(
                    request.toMessage(),
                    request.getRemainingMillis(),
                    responses.bindCall(responder, request.getCallId()));
        } else if (hotCustomers.isHot(request)) {
            queueHotRequest(request, role, responder);
        } else if (!request.hasProbe() || !tryConfirmLocally(request, responder)) {
            startRequest(request, role, responder);
        }
    }

    public void receiveRelayedRequest(RemoteReplica from, RelayedRequest relayed) {
        RequestView request;
        try {
            request = RequestView.copyOf(relayed.getRequest());
        } catch (MalformedMessageException _) {
            // No correct peer sends this, since it has decoded the request in the same way.
            return;
        }
        if (relay.acceptOnce(from.peer(), relayed.getRequest())) {
            long requesterSession = from.getSession();
            // A role of a later release has no permission here.
            receive(request, Role.findRole(relayed.getRole()).orElse(Role.MONITOR), response -> {
                if (from.getSession() == requesterSession) {
                    from.sendBulk(
                            PeerMessage.newBuilder().setRelayedResponse(response.parseMessage(Response.parser())));
                }
            });
        }
    }

    public void receiveRelayedResponse(Response response) {
        relay.receiveResponse(response);
    }

    public void receiveSalvageMessage(Partition partition, RemoteReplica from, PeerMessage message) {
        PeerSalvage.receiveMessage(customers, partition, from, message);
    }

    public void tick() {
        relay.tick();
        hotCustomers.startPeriod();
        dispatcher.tick(partitions.hasHomeGroupLedElsewhere());
    }

    private void startRequest(RequestView request, Role role, Responder responder) {
        if (request.getRemainingMillis() <= 0) {
            counters.count(Counter.REQUESTS_PAST_DEADLINE);
            sendRefusal(request, responder, PAST_DEADLINE);
            return;
        }
        reusableTask.dispatchRequest(request, role, responder);
    }

    /** Drops the state of finished requests. It refers to their partitions, whose logs hold contents. */
    public void discardRequestState() {
        reusableTask = new ClientTask();
    }

    private void queueHotRequest(RequestView request, Role role, Responder responder) {
        byte[] encoded = request.getEncoded().toByteArray();
        long remainingMillis = Math.min(request.getRemainingMillis(), Limits.MAX_SERVER_WAIT_MILLIS);
        boolean isQueued = hotCustomers.tryQueueRequest(request, waitedMillis -> {
            queuedRequest.wrap(new Slice().wrap(encoded)).setRemainingMillis(remainingMillis - waitedMillis);
            startRequest(queuedRequest, role, responder);
            queuedRequest.clear();
        });
        counters.count(isQueued ? Counter.HOT_CUSTOMER_REQUESTS_QUEUED : Counter.HOT_CUSTOMER_REQUESTS_SHED);
        if (!isQueued) {
            sendRefusal(request, responder, HOT_CUSTOMER);
        }
    }

    private void sendRefusal(RequestView request, Responder responder, Response refusal) {
        counters.count(Counter.REQUESTS_SHED);
        responses.beginResponse().writeFields(refusal);
        responses.sendResponse(responder, request.getCallId());
    }

    private void executeShardCommand(Request request, Role role, Responder responder) {
        if (request.hasRenewLeases()) {
            responder.renewLeases(
                    request.getRenewLeases(),
                    renewals -> responses.sendResponse(
                            responder,
                            request.getCallId(),
                            Response.newBuilder().setCollectedRenewals(renewals)));
            return;
        }
        operatorCommands.execute(request, role, answer -> {
            if (answer.hasShardStatus()) {
                responder.addHostState(answer.getShardStatusBuilder());
            }
            responses.sendResponse(responder, request.getCallId(), answer);
        });
    }

    /** Returns the answer to a request that is refused or concerns a residence lease, or null. */
    private Response.@Nullable Builder findShardAnswer(RequestView request, Role role) {
        Permission permission =
                Requests.getRequiredPermission(request.getCommandCase(), request.isForCatalog(), request.isWrite());
        if (permission == Permission.READ_FEED
                && request.toMessage().getReadChanges().hasBackup()) {
            permission = Permission.BACK_UP;
        }
        if (!role.hasPermission(permission)) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_PERMISSION_DENIED, role.describeRefusal("the request", permission));
        }
        return switch (request.getCommandCase()) {
            case RENEW_LEASE -> residence.renewLease(request.toMessage().getRenewLease());
            case GET_NON_RESIDENTS -> residence.getNonResidents(Requests.getDigest(request.toMessage()));
            default -> SHARD_COMMANDS.contains(request.getCommandCase()) ? null : validate(request);
        };
    }

    private Response.@Nullable Builder validate(RequestView request) {
        Failure failure = RequestValidator.validate(request);
        if (failure != null) {
            return Response.newBuilder().setFailure(failure);
        }
        if (!partitions.belongsToShard(
                localShard.getTopology().getPartition(request.getDigestHigh(), request.getDigestLow()))) {
            return Failures.createInvalid("the customer's partition does not belong to shard " + localShard);
        }
        if (request.sharesTime() && !request.isForCatalog()) {
            return Failures.createInvalid("share_time must have the digest of the catalog");
        }
        if (request.isForCatalog()
                && !request.hasTransaction()
                && !request.hasScan()
                && !request.hasProbe()
                && !request.sharesTime()) {
            return Failures.createInvalid("the catalog cannot be created, moved or erased");
        }
        if (!isJurisdictionName(request.getIssuer()) && !request.refersToMove()) {
            return Failures.createInvalid("the customer id does not start with the name of a jurisdiction");
        }
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (request.isWrite() && (createdAtMillis <= 0 || createdAtMillis > MAX_REQUEST_TIME_MILLIS)) {
            return Failures.createInvalid("a write needs a request id with its creation time");
        }
        String jurisdiction = localShard.getJurisdiction().name();
        if (request.getCommandCase() == Request.CommandCase.CREATE_CUSTOMER
                && !request.toMessage().getCreateCustomer().getCustomerId().startsWith(jurisdiction + ":")) {
            return Failures.createInvalid("jurisdiction " + jurisdiction + " creates only the ids that it issues");
        }
        return null;
    }

    private boolean isJurisdictionName(Slice name) {
        for (Slice jurisdictionName : jurisdictionNames) {
            if (jurisdictionName.hasSameBytes(name)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Confirms residence from this replica's state, however old. That is safe because a move is not done until this
     * replica has applied its commit and the confirmation has expired.
     */
    private boolean tryConfirmLocally(RequestView request, Responder responder) {
        Partition partition = partitions.find(request.getDigestHigh(), request.getDigestLow());
        customers.readHeader(request.getDigestHigh(), request.getDigestLow(), probedHeader);
        boolean confirms =
                partition != null && Customers.isResident(probedHeader.getPlacement()) && isTrusted(partition);
        if (confirms) {
            dispatcher.confirmResidence(probedHeader.getPlacement(), request, responder);
        }
        return confirms;
    }

    private boolean isTrusted(Partition partition) {
        return session.isSettled() && !partition.isRecovering() && !partition.isReconciling();
    }

    private final class ClientTask extends RoutedTask {
        private RequestView request = new RequestView();
        private Role role = Role.APP;
        private Responder responder = _ -> {};
        private boolean hasWaited;

        /** What the request has read or sent before it first waited. */
        private long workBytes;

        void dispatchRequest(RequestView newRequest, Role newRole, Responder newResponder) {
            request = newRequest;
            role = newRole;
            responder = newResponder;
            resetTask(
                    request.getDigestHigh(), request.getDigestLow(), request.getMinSequence(), request.getQuorumRead());
            workBytes = 0;
            router.dispatch(this);
            hotCustomers.chargeRequest(newRequest, workBytes);
        }

        @Override
        protected void prepareToWait() {
            reusableTask = new ClientTask();
            hasWaited = true;
            limitWait(request.getRemainingMillis());
            request = request.copyRequest();
        }

        @Override
        protected void tryReads(RecordStore store) {
            try {
                dispatcher.tryReads(request);
            } catch (RuntimeException e) {
                exceptions.containException(e);
            }
        }

        @Override
        protected boolean isRestartable() {
            return request.hasTransaction()
                    ? !request.hasPart()
                    : request.hasScan() && !request.getScan().isExport();
        }

        @Override
        protected boolean takesLock() {
            return request.getPart().hasPrepare();
        }

        @Override
        protected boolean readsOnlyRecords() {
            return !request.isWrite() && (request.hasTransaction() || request.hasScan());
        }

        @Override
        protected boolean execute(OwnedCustomer customer) {
            long sentByteCount = responses.getSentByteCount();
            long readByteCount = dispatcher.getReadByteCount();
            long blockByteCount = dispatcher.getLargeBlockByteCount();
            if (!role.hasPermission(Permission.REHOME)) {
                request.keepHome();
            }
            boolean isDone = executeRequest(customer);
            long byteCount = Math.max(
                    responses.getSentByteCount() - sentByteCount, dispatcher.getReadByteCount() - readByteCount);
            byteCount = Math.max(byteCount, dispatcher.getLargeBlockByteCount() - blockByteCount);
            router.chargeTurn(byteCount);
            if (hasWaited) {
                hotCustomers.chargeResumedRequest(request, byteCount);
            } else {
                workBytes += byteCount;
            }
            return isDone;
        }

        private boolean executeRequest(OwnedCustomer customer) {
            long sentByteCount = responses.getSentByteCount();
            try {
                // The client of a node passes on only the times that shards have sent it.
                Response.Builder refusal = role == Role.NODE ? null : ClientTimes.checkTime(customer, request);
                counters.count(Counter.CLIENT_TIMES_REFUSED, refusal == null ? 0 : 1);
                if (refusal == null && role != Role.NODE && request.hasTransactionControl()) {
                    refusal = dispatcher.checkClientStep(
                            customer, request.toMessage().getTransactionControl());
                }
                if (refusal == null) {
                    return dispatcher.execute(customer, request, responder);
                }
                sendResponse(refusal);
            } catch (RuntimeException e) {
                if (customer.hasEffect() || responses.getSentByteCount() != sentByteCount) {
                    throw e;
                }
                exceptions.containException(e);
                sendResponse(Failures.createUnavailable(
                        "the request failed with " + e.getClass().getName() + "; see the log of shard " + localShard));
            }
            return true;
        }

        @Override
        protected boolean redirect(Partition partition, CustomerHeader header, @Nullable RemoteReplica leader) {
            if (leader != null && request.getRelay() && mayRelay(partition, header)) {
                if (leader.peer().getSilenceMillis() > MAX_RELAY_SILENCE_MILLIS) {
                    return false;
                }
                Request relayed = request.toMessage().toBuilder()
                        .setMinSequence(Math.max(request.getMinSequence(), header.getSequence()))
                        .build();
                relay.send(leader, relayed, role, responses.bindCall(responder, request.getCallId()));
                return true;
            }
            counters.count(Counter.REDIRECTS);
            counters.count(Counter.OPERATIONS_REFUSED, leader == null && request.isDataOperation() ? 1 : 0);
            Redirect.Builder redirect = Redirect.newBuilder()
                    .setHome(header.getPlacement().getHome())
                    .setSequence(header.getSequence())
                    .setTopologyVersion(localShard.getJurisdiction().version())
                    .setIsolated(partition.getReplicas().getListedOthers().stream()
                            .allMatch(replica -> replica.region() == localShard.getRegion()
                                    || replica.peer().getSilenceMillis() > ISOLATION_MILLIS));
            if (leader != null) {
                redirect.setLeaderRegion(leader.region())
                        .setLeaderNodeId(leader.peer().getNodeId());
            } else if (!Customers.isResident(header)
                    && !request.getIssuer().isEmpty()
                    && !request.toMessage().hasCreateCustomer()) {
                // Without a leader this replica may have missed an arrival, so it passes on the hint but no refusal.
                Failure absence = Refusals.describeAbsence(
                                header,
                                request.toMessage().getIssuer(),
                                localShard.getJurisdiction().name())
                        .getFailure();
                redirect.setHintJurisdiction(absence.getHintJurisdiction()).setHintEpoch(absence.getHintEpoch());
            }
            sendResponse(Response.newBuilder().setRedirect(redirect));
            return true;
        }

        /** The other parts are locked, and no inquiry could release them. Only a first attempt can fail without a fence. */
        @Override
        protected boolean tryRefuseWhileHeld() {
            if (!request.getPart().hasDecide() || request.getAfterUnknownOutcome()) {
                return false;
            }
            Response.Builder refusal = Failures.create(
                    FailureCode.FAILURE_CODE_MOVING, "the customer's records are being rewritten or copied");
            refusal.getFailureBuilder()
                    .getConflictBuilder()
                    .setHolder(request.getPart().getId());
            sendResponse(refusal);
            return true;
        }

        @Override
        protected void reportNotHosted() {
            sendResponse(Response.newBuilder()
                    .setRedirect(Redirect.newBuilder()
                            .setNotHosted(true)
                            .setTopologyVersion(localShard.getJurisdiction().version())));
        }

        @Override
        protected void refuse(CustomerHeader header, boolean overloaded) {
            counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
            Residence residence = header.getPlacement().getResidence();
            if (overloaded) {
                sendResponse(Failures.create(FailureCode.FAILURE_CODE_OVERLOADED, "too many requests are waiting"));
            } else if (residence == Residence.RESIDENCE_FROZEN || residence == Residence.RESIDENCE_PREPARED) {
                Response.Builder refusal = Failures.create(
                        FailureCode.FAILURE_CODE_MOVING, "the customer is moving between jurisdictions");
                if (residence == Residence.RESIDENCE_PREPARED
                        && request.getCommandCase() == Request.CommandCase.LOCATE) {
                    // Only the source knows whether it has committed the move.
                    refusal.getFailureBuilder()
                            .setHintJurisdiction(header.getPlacement().getHintJurisdiction())
                            .setHintEpoch(header.getPlacement().getEpoch());
                }
                sendResponse(refusal);
            } else if (header.getSequence() < request.getMinSequence()) {
                sendResponse(Failures.createUnavailable(
                        "the customer's home has not yet received the customer's latest change from another region"));
            } else if (header.getWork().hasIntent()) {
                sendResponse(
                        Failures.createUnavailable(
                                "the customer is locked by a transaction across customers, or its home has no confirmed leader"));
            } else {
                sendResponse(Failures.createUnavailable("the customer's home has no confirmed leader"));
            }
        }

        @Override
        protected boolean needsIntactRecords(CustomerHeader header) {
            boolean isUnrepairable =
                    customers.isUnrepairable(new Digest(request.getDigestHigh(), request.getDigestLow()));
            return request.hasTransactionControl()
                    ? ControlEvaluator.needsIntactRecords(
                            request.toMessage().getTransactionControl(), header.getWork(), isUnrepairable)
                    : CommandSpec.classifyRequest(request).needsIntactRecords(isUnrepairable);
        }

        @Override
        protected void refuseDamaged(CustomerHeader header, boolean unrepairable) {
            counters.count(Counter.OPERATIONS_REFUSED, request.isDataOperation() ? 1 : 0);
            sendResponse(
                    unrepairable
                            ? Failures.create(
                                    FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                                    "the customer is "
                                            + QuarantineCommands.describeReason(
                                                    QuarantineReason.QUARANTINE_REASON_DAMAGED))
                            : Failures.createUnavailable(
                                    "the customer's records are damaged, and are being repaired from another replica"));
        }

        private void sendResponse(Response.Builder response) {
            responses.sendResponse(responder, request.getCallId(), response);
        }

        /** Contents are forwarded only under the same residence check that a client makes. */
        private boolean mayRelay(Partition partition, CustomerHeader header) {
            boolean hasContents =
                    request.needsResidence() || request.toMessage().hasCreateCustomer();
            boolean unused = request.toMessage().hasCreateCustomer() && header.getSequence() == 0;
            return !relay.isFull()
                    && (!hasContents || (isTrusted(partition) && (unused || Customers.isResident(header))));
        }
    }
}
