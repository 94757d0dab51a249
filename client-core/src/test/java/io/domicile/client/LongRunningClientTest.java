package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client keeps working while its cluster changes, and while its application occupies the JVM's shared threads. */
@Timeout(90)
class LongRunningClientTest {
    private LoopbackCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new LoopbackCluster(directory);
        cluster.script = request -> {
            // Like a node with an idle feed, so that empty answers do not fill a page.
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            return Response.newBuilder()
                    .setChangePage(ChangePage.newBuilder()
                            .setEndsWindow(true)
                            .setWindow(FeedWindow.newBuilder().setEndTime(1)));
        };
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The client's first map has only nodes that are gone, and its endpoints lead to their successors. */
    @Test
    void findsReplacedNodesThroughEndpoints() throws Exception {
        Topology.Jurisdiction map = cluster.topology.jurisdictions().get(0);
        List<Topology.Region> goneRegions = map.regions().stream()
                .map(region -> {
                    Topology.Node node = region.nodes().get(0);
                    // The cluster has reserved the ports of jurisdiction us, and runs no node there.
                    int closedPort = cluster.topology.getNode(node.id() + 3).port();
                    return new Topology.Region(
                            region.name(),
                            List.of(new Topology.Node(node.id(), node.name(), node.host(), closedPort, 0, 0)));
                })
                .toList();
        cluster.servedTopology =
                cluster.topology.withJurisdiction(new Topology.Jurisdiction("eu", goneRegions, 1, List.of()));
        try (DomicileClient client = cluster.createBuilder().build()) {
            assertThat(client.openFeed(FeedStart.NOW)).failsWithin(Duration.ofSeconds(30));

            cluster.servedTopology =
                    cluster.topology.withJurisdiction(new Topology.Jurisdiction("eu", map.regions(), 2, List.of()));

            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            while (client.getTopology().jurisdictions().get(0).version() == 1 && System.nanoTime() < deadlineNanos) {
                Thread.sleep(100);
            }
            assertThat(client.openFeed(FeedStart.NOW)).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void endsIdleFeedPageWhileCommonPoolAndItsTimerAreBlocked() throws Exception {
        CountDownLatch release = new CountDownLatch(1);
        // The pool would replace a worker that waits through a managed blocker.
        Runnable blockingTask = () -> {
            while (release.getCount() > 0) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        };
        try (DomicileClient client = cluster.createBuilder().build()) {
            String cursor = client.asBlocking().openFeed(FeedStart.NOW).get(0);
            for (int index = 0; index < Math.max(2, ForkJoinPool.getCommonPoolParallelism()); index++) {
                ForkJoinPool.commonPool().execute(blockingTask);
            }
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(blockingTask);

            assertThat(client.readChanges(cursor)).succeedsWithin(Duration.ofSeconds(20));
        } finally {
            release.countDown();
        }
    }
}
