package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a slow link that never stalls, the client sends no contents after the residence window of a departed customer. */
@Timeout(180)
class QueuedContentsTest {
    private static final int PUT_COUNT = 400;
    private static final int VALUE_BYTES = 20_000;

    /** 4 Mbit/s, which is one connection's share of a link. */
    private static final int READ_NANOS_PER_BYTE = 2_000;

    /** The node's receive buffer and one frame count as the network. */
    private static final int MAX_LATE_BYTES = 640 << 10;

    /** On a busy machine, the client can take the node for dead and discard its queue. */
    private static final int ROUND_COUNT = 3;

    @Test
    void sendsNoQueuedValueAfterResidenceWindow(@TempDir Path directory) throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            try (LoopbackCluster cluster = new LoopbackCluster(directory)) {
                assertThat(countLateBytes(cluster))
                        .as("bytes of values after the residence window")
                        .isLessThanOrEqualTo(MAX_LATE_BYTES);
            }
        }
    }

    /** The customer departs when the tenth value arrives. The link is fast again once the count exceeds {@link #MAX_LATE_BYTES}. */
    private static long countLateBytes(LoopbackCluster cluster) throws Exception {
        AtomicInteger arrivalCount = new AtomicInteger();
        AtomicLong windowEndNanos = new AtomicLong();
        AtomicLong lateBytes = new AtomicLong();
        cluster.readNanosPerByte = READ_NANOS_PER_BYTE;
        cluster.script = request -> {
            Response.Builder response = Response.newBuilder();
            if (cluster.isResident) {
                windowEndNanos.set(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Limits.RESIDENCE_WINDOW_MILLIS));
                cluster.isResident = arrivalCount.incrementAndGet() < 10;
                response.getTransactionBuilder().addResultsBuilder().setVersion(1);
                return response;
            }
            if (System.nanoTime() - windowEndNanos.get() > 0 && lateBytes.addAndGet(VALUE_BYTES) > MAX_LATE_BYTES) {
                cluster.readNanosPerByte = 0;
            }
            return response.setFailure(Failure.newBuilder()
                    .setCode(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND)
                    .setFenced(true));
        };
        try (DomicileClient client = cluster.createBuilder()
                .setRequestTimeout(Duration.ofSeconds(40))
                .build()) {
            Contents value = Contents.copyOf(new byte[VALUE_BYTES]);
            CompletableFuture.allOf(IntStream.range(0, PUT_COUNT)
                            .mapToObj(index ->
                                    client.put("eu:1", "key" + index, value).exceptionally(error -> null))
                            .toArray(CompletableFuture[]::new))
                    .join();
        }
        assertThat(cluster.isResident).isFalse();
        return lateBytes.get();
    }
}
