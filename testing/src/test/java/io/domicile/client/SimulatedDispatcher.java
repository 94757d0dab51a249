package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Runs the simulation until each call is complete, so that blocking production code can use a {@link DomicileClient} on its thread. */
public final class SimulatedDispatcher extends CallDispatcher {
    private static final int RETRY_INTERVAL_MILLIS = 250;
    private static final int MAX_ATTEMPT_COUNT = 8;

    /** The command line would sleep in real time after these, so they are repeated here. */
    private static final Set<FailureCode> RETRYABLE_CODES = Set.of(
            FailureCode.FAILURE_CODE_OVERLOADED, FailureCode.FAILURE_CODE_MOVING, FailureCode.FAILURE_CODE_UNAVAILABLE);

    private final Consumer<Call> submitter;
    private final LongConsumer millisRunner;

    private SimulatedDispatcher(Consumer<Call> submitter, LongConsumer millisRunner) {
        super(List.of(), null, () -> {});
        this.submitter = submitter;
        this.millisRunner = millisRunner;
    }

    /** {@code millisRunner} advances the simulation by its argument, so the client must not be used inside an event. */
    public static DomicileClient createClient(
            Topology topology,
            byte[] clusterSecret,
            String region,
            Consumer<Call> submitter,
            LongConsumer millisRunner) {
        return new DomicileClient(
                new SharedTopology(topology),
                clusterSecret,
                topology.findRegion(region).orElseThrow(),
                new SimulatedDispatcher(submitter, millisRunner),
                ClientSettings.DEFAULT.requestTimeoutMillis());
    }

    @Override
    void dispatchCall(int routingIndex, Call call) {
        for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
            Attempt attempt = new Attempt((ListenerCall) call);
            submitter.accept(attempt);
            while (!attempt.isComplete) {
                millisRunner.accept(1);
            }
            if (!attempt.isRetryable) {
                return;
            }
            millisRunner.accept(RETRY_INTERVAL_MILLIS);
        }
        call.reject(Requests.createFailure(
                FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, MAX_ATTEMPT_COUNT + " attempts have failed"));
    }

    @Override
    int getMaxOutstandingCount() {
        return 1;
    }

    private static final class Attempt extends Call {
        private final ListenerCall call;
        private boolean isComplete;
        private boolean isRetryable;

        Attempt(ListenerCall call) {
            super(call.getEncodedRequest().parseMessage(Request.parser()), null);
            this.call = call;
        }

        @Override
        protected void complete(ResponseView response) {
            isComplete = true;
            isRetryable = response.hasFailure()
                    && RETRYABLE_CODES.contains(response.getFailure().getCode());
            if (!isRetryable) {
                call.complete(response);
            }
        }
    }
}
