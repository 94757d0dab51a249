package io.domicile.core.request;

import io.domicile.core.host.Responder;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.Partitions;
import io.domicile.core.partition.RoutedTask;
import io.domicile.core.partition.Router;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.Session;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.RelayedRequest;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks a client's request, and gets it to the customer's accepting home or tells the client where that is. */
public final class RequestHandler {
    private static final long ISOLATION_MILLIS = 1_500;

    /** A leader that has been silent for longer is probably dead, so a request waits for its successor instead. */
    private static final long MAX_RELAY_SILENCE_MILLIS = 200;

    /** The year 3000. It keeps expiry times far from overflow. */
    private static final long MAX_REQUEST_TIME_MILLIS = 32_503_680_000_000L;

    private final LocalShard localShard;
    private final Counters counters;
    private final Incarnations incarnations;
    private final Session session;
    private final Partitions partitions;
    private final Customers customers;
    private final Router router;
    private final CommandExecutor executor;
    private final Relay relay;
    private final PlacementFeed placementFeed;
    private final Function<Request, Response.Builder> operatorCommands;
    private final Set<String> jurisdictionNames = new HashSet<>();

    public RequestHandler(
            LocalShard localShard,
            Counters counters,
            Incarnations incarnations,
            Session session,
            Partitions partitions,
            Customers customers,
            Router router,
            CommandExecutor executor,
            Relay relay,
            PlacementFeed placementFeed,
            Function<Request, Response.Builder> operatorCommands) {
        this.localShard = localShard;
        this.counters = counters;
        this.incarnations = incarnations;
        this.session = session;
        this.partitions = partitions;
        this.customers = customers;
        this.router = router;
        this.placementFeed = placementFeed;
        this.operatorCommands = operatorCommands;
        this.executor = executor;
        this.relay = relay;
        localShard.getTopology().jurisdictions().forEach(jurisdiction -> jurisdictionNames.add(jurisdiction.name()));
    }

    public void receive(Request request, Role role, Responder responder) {
        counters.count(Counter.REQUESTS);
        Digest digest = Requests.getDigest(request);
        ClientTask task = new ClientTask(digest, request, role, responder);
        Permission permission = Requests.getRequiredPermission(request);
        if (!role.hasPermission(permission)) {
            task.accept(Failures.create(
                    FailureCode.FAILURE_CODE_PERMISSION_DENIED, role.describeRefusal("the request", permission)));
            return;
        }
        if (request.hasRenewLease()) {
            task.accept(Response.newBuilder().setLeaseRenewal(placementFeed.renewLease(request.getRenewLease())));
            return;
        }
        if (request.hasGetShardStatus()
                || request.hasRetireDisk()
                || request.hasForceRebuild()
                || request.hasGetTopology()) {
            task.accept(operatorCommands.apply(request));
            return;
        }
        Response.Builder answer = validate(request, digest);
        if (answer == null && request.hasProbe()) {
            answer = confirmLocally(digest);
        }
        if (answer == null) {
            router.dispatch(task);
        } else {
            task.accept(answer);
        }
    }

    public void receiveRelayedRequest(RemoteReplica from, RelayedRequest relayed) {
        if (relay.acceptOnce(from.peer(), relayed.getRequest())) {
            long requesterSession = from.getSession();
            receive(relayed.getRequest(), relayed.getAdmin() ? Role.ADMIN : Role.APP, response -> {
                if (from.getSession() == requesterSession) {
                    from.sendBulk(PeerMessage.newBuilder().setRelayedResponse(response));
                }
            });
        }
    }

    public void receiveRelayedResponse(Response response) {
        relay.receiveResponse(response);
    }

    public void tick() {
        relay.tick();
    }

    private Response.@Nullable Builder validate(Request request, Digest digest) {
        Failure failure = Requests.validate(request);
        if (failure != null) {
            return Response.newBuilder().setFailure(failure);
        }
        if (!partitions.belongsToShard(digest)) {
            return Failures.createInvalid("the customer's partition does not belong to shard " + localShard);
        }
        if (digest.isCatalog() && !request.hasTransaction() && !request.hasScan() && !request.hasProbe()) {
            return Failures.createInvalid("the catalog cannot be created, moved or erased");
        }
        // A move id holds only the digest, so requests by move id name no issuer.
        if (!jurisdictionNames.contains(request.getIssuer()) && !request.hasGetMove() && !request.hasAbortMove()) {
            return Failures.createInvalid("the customer id does not start with the name of a jurisdiction");
        }
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (Requests.isWrite(request) && (createdAtMillis <= 0 || createdAtMillis > MAX_REQUEST_TIME_MILLIS)) {
            return Failures.createInvalid("a write needs a request id with its creation time");
        }
        String jurisdiction = localShard.getJurisdiction().name();
        if (request.hasCreateCustomer()
                && !request.getCreateCustomer().getCustomerId().startsWith(jurisdiction + ":")) {
            return Failures.createInvalid("jurisdiction " + jurisdiction + " creates only the ids that it issues");
        }
        return null;
    }

    /**
     * Confirms residence from this replica's state, however old. That is safe because a move is not done until this
     * replica has applied its commit and the confirmation has expired.
     */
    private Response.@Nullable Builder confirmLocally(Digest digest) {
        CustomerHeader header = customers.getHeader(digest);
        Partition partition = partitions.find(digest);
        return partition != null && Customers.isResident(header) && isTrusted(partition)
                ? executor.confirmResidence(header)
                : null;
    }

    private boolean isTrusted(Partition partition) {
        return session.isSettled() && !partition.isRecovering() && !partition.isReconciling();
    }

    private final class ClientTask extends RoutedTask implements Consumer<Response.Builder> {
        private final Request request;
        private final Role role;
        private final Responder responder;

        ClientTask(Digest digest, Request request, Role role, Responder responder) {
            super(digest, request.getMinSequence(), request.getQuorumRead());
            this.request = request;
            this.role = role;
            this.responder = responder;
        }

        @Override
        public void accept(Response.Builder response) {
            responder.respond(response.setCallId(request.getCallId())
                    .setIncarnation(incarnations.getCurrent())
                    .build());
        }

        @Override
        protected void tryReads(RecordStore store) {
            TrialReads.readRecords(store, Requests.getDigest(request), request);
        }

        @Override
        protected boolean execute(OwnedCustomer customer) {
            return executor.execute(customer, request, this);
        }

        @Override
        protected boolean redirect(Partition partition, CustomerHeader header, @Nullable RemoteReplica leader) {
            if (leader != null && request.getRelay() && mayRelay(partition, header)) {
                if (leader.peer().getSilenceMillis() > MAX_RELAY_SILENCE_MILLIS) {
                    return false;
                }
                Request relayed = request.toBuilder()
                        .setMinSequence(Math.max(request.getMinSequence(), header.getSequence()))
                        .build();
                relay.send(leader, relayed, role.hasPermission(Permission.OPERATE), this);
                return true;
            }
            counters.count(Counter.REDIRECTS);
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
                    && !request.hasCreateCustomer()) {
                // Without a leader this replica may have missed an arrival, so it passes on the hint but no refusal.
                Failure absence = Failures.describeAbsence(
                                header,
                                request.getIssuer(),
                                localShard.getJurisdiction().name())
                        .getFailure();
                redirect.setHintJurisdiction(absence.getHintJurisdiction()).setHintEpoch(absence.getHintEpoch());
            }
            accept(Response.newBuilder().setRedirect(redirect));
            return true;
        }

        @Override
        protected void reportNotHosted() {
            accept(Response.newBuilder()
                    .setRedirect(Redirect.newBuilder()
                            .setNotHosted(true)
                            .setTopologyVersion(localShard.getJurisdiction().version())));
        }

        @Override
        protected void refuse(CustomerHeader header, boolean overloaded) {
            Residence residence = header.getPlacement().getResidence();
            if (overloaded) {
                accept(Failures.create(FailureCode.FAILURE_CODE_OVERLOADED, "too many requests are waiting"));
            } else if (residence == Residence.RESIDENCE_FROZEN || residence == Residence.RESIDENCE_PREPARED) {
                accept(Failures.create(
                        FailureCode.FAILURE_CODE_MOVING, "the customer is moving between jurisdictions"));
            } else {
                accept(Failures.createUnavailable("the customer's home has no confirmed leader"));
            }
        }

        /** An erasure, and the status of one, need no records. */
        @Override
        protected boolean needsIntactRecords(CustomerHeader header) {
            return !Requests.isErase(request) && !request.hasGetMove() && !request.hasLocate() && !request.hasProbe();
        }

        @Override
        protected void refuseDamaged(CustomerHeader header, boolean unrepairable) {
            accept(Failures.createUnavailable(
                    unrepairable
                            ? "the customer's records are damaged on every replica; it can only be erased"
                            : "the customer's records are damaged, and are being repaired from another replica"));
        }

        /** Contents are forwarded only under the same residence check that a client makes. */
        private boolean mayRelay(Partition partition, CustomerHeader header) {
            boolean hasContents = Requests.needsResidence(request) || request.hasCreateCustomer();
            boolean unused = request.hasCreateCustomer() && header.getSequence() == 0;
            return !relay.isFull()
                    && (!hasContents || (isTrusted(partition) && (unused || Customers.isResident(header))));
        }
    }
}
