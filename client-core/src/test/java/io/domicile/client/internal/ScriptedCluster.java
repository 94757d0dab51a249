package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client in region 0 and scripted nodes with one partition, on a virtual clock with no network delay. */
final class ScriptedCluster implements ClientNetwork, Clock {
    enum NodeState {
        UP,
        SILENT,
        REFUSING
    }

    record Attempt(int nodeId, Request request, long sentMillis) {
        int region() {
            return nodeId % 3;
        }

        boolean isProbe() {
            return request.hasProbe();
        }
    }

    static final class RecordedCall extends Call {
        @Nullable
        Response response;

        RecordedCall(Request request, @Nullable ShardAddress target) {
            super(request, target);
        }

        @Override
        protected void complete(ResponseView response) {
            if (this.response != null) {
                throw new AssertionError("the call completed twice");
            }
            this.response = response.toMessage();
        }

        boolean hasSucceeded() {
            return response != null && !response.hasFailure();
        }

        @Nullable
        FailureCode getFailureCode() {
            return response != null && response.hasFailure()
                    ? response.getFailure().getCode()
                    : null;
        }
    }

    final ClientCore core;
    final NodeState[] nodeStates = new NodeState[9];
    final Set<Integer> connectedNodeIds = new TreeSet<>();
    final List<Attempt> attempts = new ArrayList<>();
    final List<Integer> frameSizes = new ArrayList<>();

    /** Returns the response to an attempt, or null for none. */
    Function<Attempt, Response.@Nullable Builder> script = attempt -> serve(attempt, 0);

    Function<Attempt, Response.@Nullable Builder> topologyScript =
            attempt -> Response.newBuilder().setTopologyJson("");
    Function<Attempt, Response.@Nullable Builder> leaseScript = attempt -> fail(FailureCode.FAILURE_CODE_UNAVAILABLE);

    Function<Attempt, Response.@Nullable Builder> filterScript = attempt -> fail(FailureCode.FAILURE_CODE_UNAVAILABLE);

    /** The age that a collector reports for each answer of {@link #leaseScript}. */
    long collectedAgeMillis;

    final List<Attempt> leaseAttempts = new ArrayList<>();
    final List<Attempt> topologyFetches = new ArrayList<>();

    boolean isWritable = true;
    long nowMillis;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private final List<ShardAddress> pendingConnects = new ArrayList<>();

    ScriptedCluster(ClientSettings settings) {
        this(settings, createTopology(0, 3, 0, 1, 2));
    }

    ScriptedCluster(ClientSettings settings, Topology topology) {
        Arrays.fill(nodeStates, NodeState.UP);
        core = new ClientCore(topology, "eu-0", settings, this, new Random(1), this);
    }

    /** Returns a map in which node {@code n} is in region {@code n % 3}, and the catalog is on nodes 0 to 2. */
    static Topology createTopology(long version, int nodeCount, int... replicaNodeIds) {
        List<Topology.Region> regions = IntStream.range(0, 3)
                .mapToObj(region -> new Topology.Region(
                        "eu-" + region,
                        IntStream.iterate(region, id -> id < nodeCount, id -> id + 3)
                                .mapToObj(id -> new Topology.Node(id, "node-" + id, "localhost", 0, 0, 0))
                                .toList()))
                .toList();
        var replicas = List.of(createReplicas(replicaNodeIds), createReplicas(0, 1, 2));
        return new Topology(
                "bank", 1, 1, List.of(new Topology.Jurisdiction("eu", regions, version, replicas)), List.of());
    }

    private static List<Topology.Replica> createReplicas(int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> new Topology.Replica(nodeId + 1, nodeId, nodeId % 3))
                .toList();
    }

    static Request.Builder createRequest(long customer) {
        return Request.newBuilder().setDigestLow(customer).setIssuer("eu");
    }

    static Request.Builder createRead(long customer) {
        return createTransaction(customer, OperationType.OPERATION_TYPE_GET, 0);
    }

    static Request.Builder createWrite(long customer) {
        return createTransaction(customer, OperationType.OPERATION_TYPE_PUT, 1);
    }

    static Request.Builder createTransaction(long customer, OperationType type, int valueSize) {
        return createRequest(customer)
                .setTransaction(Transaction.newBuilder()
                        .addOperations(Operation.newBuilder()
                                .setType(type)
                                .setKey(ByteString.copyFromUtf8("key"))
                                .setValue(ByteString.copyFrom(new byte[valueSize]))));
    }

    static Response.Builder serve(Attempt attempt, int home) {
        Response.Builder response = Response.newBuilder().setResident(true).setHome(home);
        return attempt.request().hasTransaction()
                ? response.setTransaction(TransactionResult.getDefaultInstance())
                : response.setPlacement(PlacementResult.newBuilder().setHome(home));
    }

    static Response.Builder fail(FailureCode code) {
        return Response.newBuilder().setFailure(Failure.newBuilder().setCode(code));
    }

    static Response.Builder redirect(int home, @Nullable Integer leaderNodeId) {
        Redirect.Builder redirect = Redirect.newBuilder().setHome(home);
        if (leaderNodeId != null) {
            redirect.setLeaderRegion(leaderNodeId % 3).setLeaderNodeId(leaderNodeId);
        }
        return Response.newBuilder().setRedirect(redirect);
    }

    /** Confirms every probe with home 0, and answers other attempts with {@code responder}. */
    void answerRequests(Function<Attempt, Response.@Nullable Builder> responder) {
        script = attempt -> attempt.isProbe() ? serve(attempt, 0) : responder.apply(attempt);
    }

    RecordedCall submitCall(Request.Builder request) {
        RecordedCall call = new RecordedCall(request.build(), null);
        core.submit(call);
        return call;
    }

    RecordedCall runCall(Request.Builder request) {
        RecordedCall call = submitCall(request);
        deliverEvents();
        return call;
    }

    void sendResponse(Attempt attempt, Response.Builder response) {
        core.receiveFrame(
                new ShardAddress(attempt.nodeId(), 0),
                encodeFrame(ResponseFrame.newBuilder()
                        .addResponses(response.setCallId(attempt.request().getCallId()))));
        core.flush();
    }

    List<Attempt> listRequestAttempts() {
        return attempts.stream().filter(attempt -> !attempt.isProbe()).toList();
    }

    void advanceMillis(long millis) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
            nowMillis += ClientCore.TICK_MILLIS;
            core.tick();
            deliverEvents();
        }
    }

    void deliverEvents() {
        core.flush();
        while (finishConnect() || !events.isEmpty()) {
            if (!events.isEmpty()) {
                events.remove().run();
            }
            core.flush();
        }
    }

    @Override
    public void connect(ShardAddress address) {
        pendingConnects.add(address);
    }

    @Override
    public void disconnect(ShardAddress address) {
        connectedNodeIds.remove(address.nodeId());
    }

    @Override
    public boolean isWritable(ShardAddress address) {
        return isWritable;
    }

    @Override
    public void sendFrame(ShardAddress address, Slice encoded) {
        RequestFrame frame = encoded.parseMessage(RequestFrame.parser());
        boolean isUp = nodeStates[address.nodeId()] == NodeState.UP;
        frameSizes.add(frame.getRequestsCount());
        ResponseFrame.Builder responses = ResponseFrame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            Attempt attempt = new Attempt(address.nodeId(), request, nowMillis);
            if (request.hasGetTopology()) {
                topologyFetches.add(attempt);
            } else if (request.hasRenewLease() || request.hasRenewLeases() || request.hasGetNonResidents()) {
                leaseAttempts.add(attempt);
            } else {
                attempts.add(attempt);
            }
            Response.Builder response = isUp ? answerAttempt(attempt) : null;
            if (response != null) {
                responses.addResponses(response.setCallId(request.getCallId()));
            }
        }
        if (isUp && (frame.getRequestsCount() == 0 || responses.getResponsesCount() > 0)) {
            events.add(() -> core.receiveFrame(address, encodeFrame(responses)));
        }
    }

    /** The origin makes the monotonic clock overflow one second into each test. */
    @Override
    public long getMonotonicNanos() {
        return Long.MAX_VALUE + (nowMillis - 1_000) * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    private Response.@Nullable Builder answerAttempt(Attempt attempt) {
        return switch (attempt.request().getCommandCase()) {
            case GET_TOPOLOGY -> topologyScript.apply(attempt);
            case RENEW_LEASE -> leaseScript.apply(attempt);
            case RENEW_LEASES -> collectRenewals(attempt);
            case GET_NON_RESIDENTS -> filterScript.apply(attempt);
            default -> script.apply(attempt);
        };
    }

    private Response.Builder collectRenewals(Attempt attempt) {
        CollectedRenewals.Builder renewals = CollectedRenewals.newBuilder();
        for (int index = 0; index < attempt.request().getRenewLeases().getLeasesCount(); index++) {
            Response.Builder answer = leaseScript.apply(attempt);
            if (answer != null && answer.hasLeaseRenewal()) {
                renewals.addRenewalsBuilder()
                        .setLeaseIndex(index)
                        .setRenewal(answer.getLeaseRenewal())
                        .setIncarnation(answer.getIncarnation())
                        .setAgeMillis(collectedAgeMillis);
            }
        }
        return Response.newBuilder().setCollectedRenewals(renewals);
    }

    private static Slice encodeFrame(ResponseFrame.Builder frame) {
        return new Slice().wrap(frame.build().toByteArray());
    }

    private boolean finishConnect() {
        for (ShardAddress address : pendingConnects) {
            NodeState state = nodeStates[address.nodeId()];
            if (state != NodeState.SILENT) {
                pendingConnects.remove(address);
                if (state == NodeState.UP) {
                    connectedNodeIds.add(address.nodeId());
                    core.handleConnect(address);
                } else {
                    core.handleDisconnect(address);
                }
                return true;
            }
        }
        return false;
    }
}
