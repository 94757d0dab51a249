package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.Call;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.TransactionCoordinator;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.client.internal.TransactionParts;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TransactionResult;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A process with a production transaction coordinator and a client of its own. It can stall before any step, or die. */
final class SimulatedCoordinator {
    /** New transactions have no marker, so a successful one stores what that of a client of release 0.4.0 does. */
    boolean omitsMarkers;

    /** New transactions are those of the HTTP API. */
    boolean isGateway;

    private final SimulatedClient client;
    private final Recorder recorder;
    private final EventQueue events;
    private final Digester digester = new Digester(new byte[32]);
    private final TransactionCoordinator<TransactionResult> coordinator;
    private final List<Consumer<Outcome<TransactionResult>>> openCalls = new ArrayList<>();

    /** {@code stepScheduler} gets each step's request, which is empty for a check of residence, and the action that sends it. */
    SimulatedCoordinator(
            Cluster cluster,
            Recorder recorder,
            Machine machine,
            SplittableRandom random,
            BiConsumer<Request, Runnable> stepScheduler) {
        this(cluster, recorder, machine, random, ClientSettings.DEFAULT, stepScheduler);
    }

    SimulatedCoordinator(
            Cluster cluster,
            Recorder recorder,
            Machine machine,
            SplittableRandom random,
            ClientSettings settings,
            BiConsumer<Request, Runnable> stepScheduler) {
        this.recorder = recorder;
        events = cluster.environment.events;
        client = new SimulatedClient(cluster, machine, cluster.maps.getTopology(), random, settings);
        coordinator = new TransactionCoordinator<>(
                Scenario.JURISDICTIONS.get(machine.jurisdiction),
                settings,
                machine.clock,
                events::scheduleNanos,
                random.nextLong(),
                digest -> cluster.maps.getTopology().getPartition(digest.high(), digest.low()),
                call -> events.scheduleNanos(
                        1, () -> stepScheduler.accept(decodeRequest(call), () -> client.submit(call))),
                (_, response) -> response.toMessage().getTransaction());
    }

    /** Ends the process. Its open calls have an unknown outcome. */
    void kill() {
        client.stop();
        Failure failure = Requests.createFailure(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the client has died");
        List.copyOf(openCalls).forEach(call -> finishCall(call, new Outcome<>(List.of(), failure)));
    }

    /** Runs and records a transaction. {@code parts} has the request of each of {@code customers}. */
    void transactAcross(List<Customer> customers, List<Request> parts, Consumer<Outcome<TransactionResult>> callback) {
        Consumer<Outcome<TransactionResult>> call =
                recorder.beginParts(client.machine, customers, parts).andThen(callback);
        openCalls.add(call);
        TransactionParts transaction = new TransactionParts(
                parts.stream().map(part -> new Slice().wrap(part.toByteArray())).toList(), digester, isGateway);
        if (omitsMarkers) {
            clearMarker(transaction);
        }
        coordinator.startTransaction(transaction, outcome -> events.scheduleNanos(1, () -> finishCall(call, outcome)));
    }

    private static void clearMarker(TransactionParts transaction) {
        try {
            Field marker = TransactionParts.class.getDeclaredField("marker");
            marker.setAccessible(true);
            marker.set(transaction, ByteString.EMPTY);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot set TransactionParts.marker", e);
        }
    }

    private void finishCall(Consumer<Outcome<TransactionResult>> call, Outcome<TransactionResult> outcome) {
        if (openCalls.remove(call)) {
            call.accept(outcome);
        }
    }

    private static Request decodeRequest(Call call) {
        return call.getEncodedRequest().parseMessage(Request.parser());
    }
}
