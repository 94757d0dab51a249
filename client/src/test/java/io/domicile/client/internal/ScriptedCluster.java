package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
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
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client in region 0 and three scripted replicas of one partition, on a virtual clock with no network delay. */
final class ScriptedCluster implements ClientNetwork, Clock {
    enum NodeState {
        UP,
        SILENT,
        REFUSING
    }

    record Attempt(int region, Request request, long sentMillis) {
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
        protected void complete(Response response) {
            if (this.response != null) {
                throw new AssertionError("the call completed twice");
            }
            this.response = response;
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
    final NodeState[] nodeStates = {NodeState.UP, NodeState.UP, NodeState.UP};
    final List<Attempt> attempts = new ArrayList<>();
    final List<Integer> frameSizes = new ArrayList<>();

    /** Returns the response to an attempt, or null for none. */
    Function<Attempt, Response.@Nullable Builder> script = attempt -> serve(attempt, 0);

    boolean isWritable = true;
    long nowMillis;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private final List<ShardAddress> pendingConnects = new ArrayList<>();

    ScriptedCluster(ClientSettings settings) {
        List<Topology.Region> regions = IntStream.range(0, 3)
                .mapToObj(index -> new Topology.Region(
                        "eu-" + index, List.of(new Topology.Node(index, "node-" + index, "localhost", 0, 0, 0))))
                .toList();
        Topology topology = new Topology("bank", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
        core = new ClientCore(topology, "eu-0", settings, this, new Random(1), this);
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

    static Response.Builder redirect(int home, @Nullable Integer leaderRegion) {
        Redirect.Builder redirect = Redirect.newBuilder().setHome(home);
        if (leaderRegion != null) {
            redirect.setLeaderRegion(leaderRegion);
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
                new ShardAddress(attempt.region(), 0),
                ResponseFrame.newBuilder()
                        .addResponses(response.setCallId(attempt.request().getCallId()))
                        .build());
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
    public void disconnect(ShardAddress address) {}

    @Override
    public boolean isWritable(ShardAddress address) {
        return isWritable;
    }

    @Override
    public void sendFrame(ShardAddress address, RequestFrame frame) {
        boolean isUp = nodeStates[address.nodeId()] == NodeState.UP;
        frameSizes.add(frame.getRequestsCount());
        ResponseFrame.Builder responses = ResponseFrame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            Attempt attempt = new Attempt(address.nodeId(), request, nowMillis);
            attempts.add(attempt);
            Response.Builder response = isUp ? script.apply(attempt) : null;
            if (response != null) {
                responses.addResponses(response.setCallId(request.getCallId()));
            }
        }
        if (isUp && (frame.getRequestsCount() == 0 || responses.getResponsesCount() > 0)) {
            events.add(() -> core.receiveFrame(address, responses.build()));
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

    private boolean finishConnect() {
        for (ShardAddress address : pendingConnects) {
            NodeState state = nodeStates[address.nodeId()];
            if (state != NodeState.SILENT) {
                pendingConnects.remove(address);
                if (state == NodeState.UP) {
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
