package io.domicile.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.Message;
import io.domicile.client.internal.Call;
import io.domicile.client.internal.ClientCore;
import io.domicile.client.internal.ClientNetwork;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.ShardAddress;
import io.domicile.core.Shard;
import io.domicile.core.request.ClientClock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The host of one production client core, and both ends of its connections.
 *
 * <p>A request is checked for residency when it is sent. Its arrival may be arbitrarily late, which is the same as a
 * client that pauses between its last check and the socket write.
 */
final class SimulatedClient implements ClientNetwork {
    private final class Connection {
        final ShardAddress address;
        final SimulatedNode node;
        final ClientClock clientClock = new ClientClock();
        SimulatedShard shard;

        Connection(ShardAddress address) {
            this.address = address;
            node = cluster.getNode(address.nodeId());
        }

        void accept() {
            shard = node.findShard(address.shardIndex());
            if (shard == null) {
                reset();
            } else {
                node.addConnectionReset(this::reset);
                notifyClient(() -> core.handleConnect(address));
            }
        }

        void reset() {
            notifyClient(() -> {
                connections.remove(address);
                core.handleDisconnect(address);
            });
        }

        void receiveFrame(RequestFrame frame) {
            if (shard.isStopped() && node.isRunning()) {
                reset();
            }
            if (!node.machine.isPaused()) {
                clientClock.markDrained(getNodeMillis());
            }
            shard.execute(() -> {
                if (frame.getRequestsCount() == 0) {
                    notifyClient(() -> core.receiveFrame(address, new Slice()));
                    return;
                }
                clientClock.observeFrame(frame.getSentMillis(), getNodeMillis());
                shard.receiveRequests(
                        frame.getRequestsList(),
                        /* isFromNode= */ !machine.hostsClient,
                        view -> clientClock.applyDeadline(view, getNodeMillis()),
                        this::sendResponse);
                long lastCallId = frame.getRequestsList().getLast().getCallId();
                if (clientClock.getDelayMillis(getNodeMillis()) > 0) {
                    // Like the server after a backlog, it closes the client's window for a tick.
                    sendMaxCallId(lastCallId);
                    environment.events.scheduleMillis(Shard.TICK_MILLIS, () -> sendMaxCallId(Long.MAX_VALUE));
                }
            });
        }

        private long getNodeMillis() {
            return TimeUnit.NANOSECONDS.toMillis(node.machine.clock.getMonotonicNanos());
        }

        private void sendMaxCallId(long maxCallId) {
            byte[] frame =
                    ResponseFrame.newBuilder().setMaxCallId(maxCallId).build().toByteArray();
            notifyClient(() -> core.receiveFrame(address, new Slice().wrap(frame)));
        }

        private void sendResponse(Response response) {
            observeMessage(node.machine, machine, response);
            byte[] frame =
                    ResponseFrame.newBuilder().addResponses(response).build().toByteArray();
            notifyClient(() -> core.receiveFrame(address, new Slice().wrap(frame)));
        }

        private void notifyClient(Runnable event) {
            cluster.network.sendOnConnection(
                    node.machine,
                    machine,
                    () -> execute(() -> {
                        if (connections.get(address) == this) {
                            event.run();
                        }
                    }));
        }
    }

    final Machine machine;

    /** Receives each frame after the client's residence check, with the task that writes it to the socket. */
    BiConsumer<RequestFrame, Runnable> writeInterceptor = (_, write) -> write.run();

    private final Cluster cluster;
    private final Environment environment;
    private final ClientCore core;
    private final Map<ShardAddress, Connection> connections = new HashMap<>();
    private boolean stopped;

    SimulatedClient(Cluster cluster, Machine machine, Topology topology, SplittableRandom random) {
        this(cluster, machine, topology, random, ClientSettings.DEFAULT);
    }

    /** The size of the customer cache is drawn, and the other settings are {@code defaults}. */
    SimulatedClient(
            Cluster cluster, Machine machine, Topology topology, SplittableRandom random, ClientSettings defaults) {
        this.cluster = cluster;
        this.machine = machine;
        environment = cluster.environment;
        ClientSettings settings = new ClientSettings(
                defaults.requestTimeoutMillis(),
                defaults.maxOutstandingRequests(),
                defaults.maxOutstandingBytes(),
                Draws.drawLogUniform(random, 4, 128));
        String region = topology.jurisdictions()
                .get(machine.jurisdiction)
                .regions()
                .get(machine.region)
                .name();
        core = new ClientCore(topology, region, settings, machine.clock, random, this);
        environment.events.scheduleMillis(ClientCore.TICK_MILLIS, this::fireTimer);
    }

    /** Ends the client's process. */
    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    void updateTopology(Topology topology) {
        execute(() -> core.updateTopology(topology));
    }

    /** Makes a call, for the shard {@code target} or, if that is null, for a customer. */
    void submit(Request request, ShardAddress target, Consumer<Response> callback) {
        cluster.monitor.quarantine.observeCall(machine.jurisdiction, request);
        execute(() -> core.submit(new Call(request, target) {
            @Override
            protected void complete(ResponseView view) {
                Response response = view.toMessage();
                environment.events.scheduleNanos(1, () -> callback.accept(response));
            }
        }));
    }

    void submit(Call call) {
        execute(() -> core.submit(call));
    }

    @Override
    public void connect(ShardAddress address) {
        Connection connection = new Connection(address);
        connections.put(address, connection);
        Machine to = connection.node.machine;
        cluster.network.sendOnConnection(machine, to, () -> to.runTask(connection::accept));
    }

    @Override
    public void disconnect(ShardAddress address) {
        connections.remove(address);
    }

    @Override
    public boolean isWritable(ShardAddress address) {
        return true;
    }

    @Override
    public void sendFrame(ShardAddress address, Slice encoded) {
        RequestFrame frame = encoded.parseMessage(RequestFrame.parser());
        Connection connection = connections.get(address);
        writeInterceptor.accept(frame, () -> {
            frame.getRequestsList().forEach(request -> observeMessage(machine, connection.node.machine, request));
            cluster.network.sendOnConnection(machine, connection.node.machine, () -> connection.receiveFrame(frame));
        });
    }

    private void observeMessage(Machine from, Machine to, Message message) {
        environment.trace(
                TraceLevel.REQUESTS, () -> from + " sends to " + to + " " + TraceText.describeMessage(message));
        String text = message.toByteString().toString(ISO_8859_1);
        environment.hashEvent(text.hashCode() + to.id);
        cluster.traffic.recordMessage(TrafficMeter.Kind.CLIENT_MESSAGES, from, to);
        cluster.monitor.residency.checkMessage(from, to, text);
    }

    private void execute(Runnable task) {
        machine.runTask(() -> {
            if (!stopped) {
                task.run();
                core.flush();
            }
        });
    }

    private void fireTimer() {
        machine.runTimer(() -> {
            if (!stopped) {
                environment.events.scheduleMillis(ClientCore.TICK_MILLIS, this::fireTimer);
                core.tick();
                core.flush();
            }
        });
    }
}
