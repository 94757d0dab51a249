package io.domicile.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DepartureWatcherTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final ChannelPromise write = channel.newPromise();
    private final AtomicLong watchedCount = new AtomicLong();
    private final CompletableFuture<OptionalLong> probeResult = new CompletableFuture<>();
    private final List<String> probedIds = new ArrayList<>();
    private final DepartureWatcher watcher = new DepartureWatcher(
            (customerId, _) -> {
                probedIds.add(customerId);
                return probeResult;
            },
            watchedCount);

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "3600000, true"})
    void resetsConnectionOnlyForPurgeAfterRequest(long purgeAgeMillis, boolean isOpen) {
        probeResult.complete(OptionalLong.of(purgeAgeMillis));

        watcher.watchResponse(write, List.of("eu:1"), System.nanoTime());
        runForMillis(1_000);

        assertThat(channel.isOpen()).isEqualTo(isOpen);
    }

    @Test
    void probesEveryCustomerWithinRateLimit() {
        probeResult.complete(OptionalLong.empty());
        List<String> customerIds =
                IntStream.range(0, 10_000).mapToObj(index -> "eu:" + index).toList();

        watcher.watchResponse(write, customerIds, System.nanoTime());
        runForMillis(DepartureWatcher.PROBE_INTERVAL_MILLIS + 1_100);

        assertThat(probedIds.subList(0, customerIds.size())).isEqualTo(customerIds);
        assertThat(probedIds).hasSizeLessThanOrEqualTo(1_150 * DepartureWatcher.MAX_PROBES_PER_MILLI);
    }

    @Test
    void sendsOneProbePerCustomerAtATime() {
        watcher.watchResponse(write, List.of("eu:1", "eu:2", "eu:1"), System.nanoTime());
        runForMillis(3_000);

        assertThat(probedIds).containsExactly("eu:1", "eu:2");
    }

    @Test
    void stopsProbesOnceWriteIsDone() {
        probeResult.complete(OptionalLong.empty());
        watcher.watchResponse(write, List.of("eu:1"), System.nanoTime());
        runForMillis(DepartureWatcher.PROBE_INTERVAL_MILLIS);

        write.setSuccess();
        runForMillis(3_000);

        assertThat(probedIds).containsExactly("eu:1");
        assertThat(watchedCount).hasValue(0);
    }

    private void runForMillis(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
