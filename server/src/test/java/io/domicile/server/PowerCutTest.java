package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.RequestOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Cuts the power of a whole jurisdiction whose nodes run their production threads. The scheduling of those decides
 * where a cut falls, and the assertion holds for every such point.
 */
@Timeout(300)
class PowerCutTest {
    private static final List<String> NODE_NAMES = List.of("eu-1-0", "eu-2-0", "eu-3-0");
    private static final int SHARD_COUNT = 2;
    private static final int CUSTOMER_COUNT = 24;
    private static final int WRITES_PER_CUT = 400;
    private static final int MAX_VALUE_BYTES = 16 << 10;

    /** No sync ends in this time before a cut, so that an acknowledgement that precedes its sync reaches the client. */
    private static final int SYNC_STALL_MILLIS = 200;

    /** For each cut, the probability that an unsynced write of a sector is lost. */
    private static final List<Double> LOSS_PROBABILITIES = List.of(1.0, 0.5, 0.05);

    private record Write(String customerId, String key, Contents value, long version) {}

    private final Object syncLock = new Object();
    private final Object mutationLock = new Object();
    private final List<RecordingDisk> disks = new CopyOnWriteArrayList<>();
    private final AtomicInteger nextKeyIndex = new AtomicInteger();
    private volatile boolean isWriting;

    @Test
    void keepsEveryAcknowledgedWrite(@TempDir Path directory) throws Exception {
        RunningCluster nodes = new RunningCluster(new TestCluster(directory, SHARD_COUNT));
        nodes.setDiskDecorator((node, disk) -> {
            if (!NODE_NAMES.contains(node)) {
                return disk;
            }
            RecordingDisk recordingDisk = new RecordingDisk(disk, syncLock, mutationLock);
            disks.add(recordingDisk);
            return recordingDisk;
        });
        try {
            nodes.startJurisdictions("eu");
            BlockingClient client = nodes.openClient("eu-app").asBlocking();
            for (int index = 0; index < CUSTOMER_COUNT; index++) {
                String customerId = "eu:" + index;
                String home = "eu-" + (index % NODE_NAMES.size() + 1);
                callWithRetries(
                        () -> client.createCustomer(customerId, home, RequestOptions.withIdempotencyKey("create")));
            }
            List<Write> acknowledgedWrites = new ArrayList<>();
            for (double lossProbability : LOSS_PROBABILITIES) {
                acknowledgedWrites.addAll(writeUntilPowerCut(client, lossProbability));
                NODE_NAMES.forEach(nodes::stopNode);
                disks.forEach(RecordingDisk::restoreImage);
                disks.clear();
                nodes.startJurisdictions("eu");

                assertThat(acknowledgedWrites.parallelStream().filter(write -> !isStored(client, write)))
                        .as("lost writes after a cut with lossProbability %s", lossProbability)
                        .isEmpty();
            }
        } finally {
            nodes.stopAll();
        }
    }

    /** Captures all disks under load, and returns the writes that were acknowledged before any disk continued. */
    private List<Write> writeUntilPowerCut(BlockingClient client, double lossProbability) throws Exception {
        Queue<Write> writes = new ConcurrentLinkedQueue<>();
        List<Future<?>> writers = new ArrayList<>();
        List<Write> acknowledgedWrites;
        isWriting = true;
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (int index = 0; index < CUSTOMER_COUNT; index++) {
                String customerId = "eu:" + index;
                writers.add(executor.submit(() -> writeRecords(client, customerId, writes)));
            }
            while (writes.size() < WRITES_PER_CUT && writers.stream().noneMatch(Future::isDone)) {
                Thread.sleep(20);
            }
            synchronized (syncLock) {
                Thread.sleep(SYNC_STALL_MILLIS);
                synchronized (mutationLock) {
                    disks.forEach(disk ->
                            disk.captureImage(() -> ThreadLocalRandom.current().nextDouble() < lossProbability));
                    acknowledgedWrites = List.copyOf(writes);
                }
            }
        } finally {
            isWriting = false;
            executor.shutdown();
        }
        for (Future<?> writer : writers) {
            writer.get();
        }
        return acknowledgedWrites;
    }

    private void writeRecords(BlockingClient client, String customerId, Queue<Write> writes) {
        while (isWriting) {
            String key = "key-" + nextKeyIndex.getAndIncrement();
            byte[] bytes = new byte[ThreadLocalRandom.current().nextInt(1, MAX_VALUE_BYTES)];
            ThreadLocalRandom.current().nextBytes(bytes);
            Contents value = Contents.copyOf(bytes);
            long version =
                    callWithRetries(() -> client.put(customerId, key, value)).version();
            writes.add(new Write(customerId, key, value, version));
        }
    }

    private static boolean isStored(BlockingClient client, Write write) {
        var record = callWithRetries(() -> client.getAll(write.customerId(), List.of(write.key())))
                .results()
                .getFirst();
        return record.version() == write.version() && record.value().equals(write.value());
    }

    private static <T> T callWithRetries(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (DomicileException e) {
                if (!e.isRetryable() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }
}
