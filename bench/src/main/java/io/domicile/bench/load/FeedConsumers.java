package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.FeedModel;
import io.domicile.bench.check.ViolationLog;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.FeedEvent;
import io.domicile.client.FeedPage;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.Histogram;

/** Reads the change feed of every jurisdiction into a {@link FeedModel} during a run, and measures its lag. */
final class FeedConsumers implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    /** Exceeds the difference between the clocks of this machine and of the nodes. */
    private static final Duration CLOCK_MARGIN = Duration.ofSeconds(1);

    private final EventLoopGroup loops = EventLoops.createGroup("feed", 1);
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("feed-reader-", 0).daemon().factory());
    private final List<DomicileClient> clients = new ArrayList<>();
    private final List<Future<?>> readers = new ArrayList<>();
    private final Histogram lagMicros = new Histogram(2);
    private final FeedModel model;
    private long measurementStartTime;
    private volatile long endTime = Long.MAX_VALUE;

    FeedConsumers(BenchCluster cluster, List<Customer> customers, ViolationLog violations) throws IOException {
        for (Topology.Jurisdiction map : cluster.getTopology().jurisdictions()) {
            clients.add(cluster.openClient(map.regions().getFirst().name(), Role.ADMIN, loops));
        }
        model = new FeedModel(customers, clients.getFirst()::computeDigest, clients.size(), violations);
    }

    /** Returns the listener of acknowledged versions. Only the changes from {@code measurementStart} on count toward the lag. */
    ObjLongConsumer<Customer> startReading(Instant measurementStart) {
        measurementStartTime = ChronoUnit.MICROS.between(Instant.EPOCH, measurementStart);
        for (int index = 0; index < clients.size(); index++) {
            int jurisdiction = index;
            for (String cursor : clients.get(index).asBlocking().openFeed(FeedStart.NOW, GapPolicy.ACCEPT)) {
                readers.add(executor.submit(() -> {
                    readRange(jurisdiction, cursor);
                    return null;
                }));
            }
        }
        return model::acknowledgeWrite;
    }

    /** Waits until the feeds have passed the present, finishes the check, and adds its results to the report's figures and notes. */
    void finishReading(Map<ScaleFigure, Double> figures, List<String> notes) throws IOException, InterruptedException {
        endTime = getWallMicros() + TimeUnit.MICROSECONDS.convert(CLOCK_MARGIN);
        try {
            for (Future<?> reader : readers) {
                reader.get(CATCH_UP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
        } catch (ExecutionException e) {
            throw new IOException("cannot read a change feed: " + e.getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("a change feed has not caught up within " + CATCH_UP_TIMEOUT.toSeconds() + " s", e);
        }
        figures.put(ScaleFigure.FEED_LAG_MILLIS, lagMicros.getValueAtPercentile(99) / 1e3);
        notes.add(
                "The feeds had %d changes, with a lag of %d ms at p50, %d ms at p99 and %d ms at most. Moves erased %d before they were read."
                        .formatted(
                                lagMicros.getTotalCount(),
                                lagMicros.getValueAtPercentile(50) / 1_000,
                                lagMicros.getValueAtPercentile(99) / 1_000,
                                lagMicros.getMaxValue() / 1_000,
                                model.finishCheck()));
    }

    private void readRange(int jurisdiction, String firstCursor) throws InterruptedException {
        FeedPage page = new FeedPage(List.of(), firstCursor, 0, 0);
        while (page.resolvedTime() < endTime) {
            try {
                page = clients.get(jurisdiction).asBlocking().readChanges(page.cursor());
                checkPage(jurisdiction, page);
            } catch (DomicileException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private synchronized void checkPage(int jurisdiction, FeedPage page) {
        long nowMicros = getWallMicros();
        for (FeedEvent event : page.events()) {
            model.checkEvent(jurisdiction, event);
            if (event instanceof FeedEvent.Change && event.time() >= measurementStartTime) {
                lagMicros.recordValue(Math.max(0, nowMicros - event.time()));
            }
        }
    }

    private static long getWallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The thread is a daemon.
    public void close() {
        executor.shutdownNow();
        clients.forEach(DomicileClient::close);
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
}
