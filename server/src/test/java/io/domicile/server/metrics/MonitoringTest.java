package io.domicile.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MonitoringTest {
    private static final ShardStatus READY = ShardStatus.newBuilder()
            .addGroups(GroupStatus.newBuilder().setLeaderRegion(0).setCaughtUp(true))
            .putCounters("elections_won", 3)
            .build();
    private static final ShardStatus LEADERLESS =
            READY.toBuilder().addGroups(GroupStatus.getDefaultInstance()).build();

    @Test
    void isHealthyButNotReadyWithoutALeader() {
        NodeMonitor monitor = createMonitor(CompletableFuture.completedFuture(LEADERLESS));

        assertThat(monitor.checkHealth().join()).isEmpty();
        assertThat(monitor.checkReadiness().join().orElseThrow()).startsWith("1 of 2 groups");
    }

    @Test
    void isReadyWhileItsGroupsLagAndAreLedFromAnotherRegion() {
        assertThat(checkReadiness(READY.toBuilder()
                        .addGroups(GroupStatus.newBuilder().setHome(0).setLeaderRegion(1))))
                .isEmpty();
    }

    @Test
    void isReadyDuringTheElectionsAfterARegionLoss() {
        assertThat(checkReadiness(LEADERLESS.toBuilder().addGroups(READY.getGroups(0))))
                .isEmpty();
    }

    @Test
    void isNotReadyWhileOneReplicaRecovers() {
        ShardStatus.Builder status = READY.toBuilder()
                .addGroups(READY.getGroups(0))
                .addGroups(READY.getGroups(0).toBuilder().setRecovering(true));

        assertThat(checkReadiness(status)).contains("1 of 3 groups are recovering");
    }

    @Test
    void isReadyUntilItStops() {
        NodeMonitor monitor = createMonitor(CompletableFuture.completedFuture(READY));
        assertThat(monitor.checkReadiness().join()).isEmpty();

        monitor.markStopping();

        assertThat(monitor.checkReadiness().join()).contains("the node is stopping");
    }

    @Test
    void isUnhealthyWhileAShardDoesNotRespond() {
        assertThat(createMonitor(new CompletableFuture<>()).checkHealth().join().orElseThrow())
                .startsWith("shard 0 did not respond");
    }

    @Test
    void rendersShardStatusesAndLatencies() {
        NodeMetrics metrics = new NodeMetrics(0);
        metrics.recordHttpRequest("scan", 200, 1_000_000);

        assertThat(new String(metrics.renderText(List.of(Optional.of(LEADERLESS), Optional.empty())), UTF_8))
                .contains(
                        "domicile_groups{shard=\"0\",state=\"leading\"} 1.0",
                        "domicile_groups{shard=\"0\",state=\"leaderless\"} 1.0",
                        "domicile_shard_events_total{event=\"elections_won\",shard=\"0\"} 3.0",
                        "domicile_shard_up{shard=\"1\"} 0.0",
                        "domicile_http_request_duration_seconds_count{endpoint=\"scan\",status=\"200\"} 1");
    }

    @Test
    void omitsTheMessagesOfLibraryExceptions() {
        Throwable library = catchThrowable(() -> Long.parseLong("SECRET"));
        Throwable error = new IllegalStateException("index 7 is out of range", new IllegalStateException(library));

        assertThat(Logging.describeWithoutContents(error))
                .contains("index 7 is out of range", "NumberFormatException", "Long.parseLong")
                .doesNotContain("SECRET");
    }

    private static Optional<String> checkReadiness(ShardStatus.Builder status) {
        return createMonitor(CompletableFuture.completedFuture(status.build()))
                .checkReadiness()
                .join();
    }

    private static NodeMonitor createMonitor(CompletableFuture<ShardStatus> status) {
        return new NodeMonitor(List.of(() -> status), _ -> Optional.empty(), Runnable::run);
    }
}
