package io.domicile.server.http;

import io.domicile.client.DomicileClient;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Limits;
import io.domicile.server.limits.ConnectionLimit;
import io.netty.channel.ChannelFuture;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Resets a connection whose unwritten response has the records of a customer who has left the jurisdiction or was erased. */
record DepartureWatch(DomicileClient client, List<String> customerIds) {
    /** A move is done no earlier than one residence window after its commit. */
    private static final long PROBE_INTERVAL_MILLIS = Limits.RESIDENCE_WINDOW_MILLIS / 4;

    /** Probes the customers until {@code write} is done. */
    void watchWrite(ChannelFuture write) {
        customerIds.stream().distinct().forEach(customerId -> scheduleProbe(customerId, write));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
    private void scheduleProbe(String customerId, ChannelFuture write) {
        write.channel()
                .eventLoop()
                .schedule(() -> probeCustomer(customerId, write), PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Only a denial ends the response, since an overload would otherwise reset every download. */
    private void probeCustomer(String customerId, ChannelFuture write) {
        if (write.isDone()) {
            return;
        }
        var _ = OperatorCalls.probeResidence(client, customerId).whenComplete((_, error) -> {
            if (error == null || !isDenial(Responses.convertToFailure(error).getCode())) {
                scheduleProbe(customerId, write);
            } else if (!write.isDone()) {
                ConnectionLimit.evictChannel(write.channel());
            }
        });
    }

    private static boolean isDenial(ErrorCode code) {
        return code == ErrorCode.WRONG_JURISDICTION || code == ErrorCode.CUSTOMER_NOT_FOUND;
    }
}
