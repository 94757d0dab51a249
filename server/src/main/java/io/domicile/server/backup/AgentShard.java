package io.domicile.server.backup;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.OperatorCalls;
import io.domicile.core.backup.AgentSettings;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupShard;
import io.domicile.core.backup.ClusterAccess;
import io.domicile.core.backup.RestorePoints;
import io.domicile.core.host.Signer;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TopologyQuery;
import io.domicile.server.VolumeInspector;
import io.domicile.server.json.StrictJson;
import io.domicile.server.memory.ShardMemory;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The thread, the store and the client of one {@link BackupShard}. */
@SuppressWarnings("FutureReturnValueIgnored") // Every task passes its failure to the handler of fatal errors.
final class AgentShard implements ClusterAccess {
    private static final long TICK_MILLIS = 10;

    /** The changes in the heap reach twice the checkpoint size, and their pages take more. */
    private static final int CHECKPOINT_HEAP_DIVISOR = 12;

    private static final long MAX_CHECKPOINT_BYTES = 128 << 20;

    private final int index;
    private final DomicileClient client;
    private final Consumer<Throwable> fatalErrorHandler;
    private final ScheduledExecutorService loop;
    private final BackupShard shard;
    private boolean hasBackgroundStep;

    AgentShard(
            int index,
            AgentFiles files,
            Topology.Backup backup,
            DomicileClient client,
            Signer signer,
            RestorePoints restorePoints,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.index = index;
        this.client = client;
        this.fatalErrorHandler = fatalErrorHandler;
        loop = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("backup-" + index, true));
        int shardCount = client.getTopology().shardCount();
        ShardMemory memory =
                ShardMemory.detectLimits(((long) files.readConfig().memoryMib() << 20) / shardCount, shardCount);
        Path directory = Files.createDirectories(files.findStoreDirectory(index));
        FileDisk.syncDirectory(files.findDataDirectory());
        Disk disk = new FileDisk(directory, this::execute, fatalErrorHandler);
        // A store writes its manifest only with its first segment, and the next start requires one.
        if (!ManifestFiles.createIfAbsent(disk)) {
            throw new IOException(directory + ": no space is left for the manifest of a new store");
        }
        SegmentStoreSettings storeSettings = memory.createStoreSettings();
        shard = new BackupShard(
                new AgentSettings(
                        client.getJurisdiction(),
                        backup,
                        index,
                        Math.min(MAX_CHECKPOINT_BYTES, memory.heapBytes() / CHECKPOINT_HEAP_DIVISOR)),
                new LocalClock(Clock.SYSTEM, new SplittableRandom()),
                SegmentStore.open(disk, storeSettings.withCacheBytes(storeSettings.cacheBytes(), 0)),
                restorePoints,
                this,
                new BackgroundSigner(signer, disk.openQueue("signing")),
                VolumeInspector.inspectVolume(directory).createVolume());
    }

    void start() {
        loop.scheduleWithFixedDelay(() -> runTask(this::runTick), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code action} on the shard's thread. It completes the future, now or later. */
    <T> CompletableFuture<T> callShard(BiConsumer<BackupShard, Consumer<T>> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                action.accept(shard, result::complete);
            } catch (BackupException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public Topology getTopology() {
        return client.getTopology();
    }

    @Override
    public void refreshTopology(int nodeId) {
        Request query = Request.newBuilder()
                .setGetTopology(TopologyQuery.newBuilder().setAcceptsNewMapFields(true))
                .build();
        sendToShard(nodeId, query, response -> {
            if (!response.getTopologyJson().isEmpty()) {
                client.updateTopology(StrictJson.parseUnbounded(
                        response.getTopologyJsonBytes().toByteArray(), Topology.class));
            }
        });
    }

    @Override
    public void sendToPartition(Request request, Consumer<Response> receiver) {
        deliverResponse(OperatorCalls.sendRequest(client, request), receiver);
    }

    @Override
    public void sendToShard(int nodeId, Request request, Consumer<Response> receiver) {
        deliverResponse(OperatorCalls.callShard(client, nodeId, index, request), receiver);
    }

    private void deliverResponse(CompletableFuture<Response> future, Consumer<Response> receiver) {
        future.whenComplete((response, error) -> execute(() -> {
            if (error != null && !(error instanceof DomicileException)) {
                throw new IllegalStateException("the client has failed", error);
            }
            receiver.accept(
                    error instanceof DomicileException failure
                            ? Response.newBuilder()
                                    .setFailure(OperatorCalls.getFailure(failure))
                                    .build()
                            : response);
        }));
    }

    private void runTick() {
        shard.tick();
        if (!hasBackgroundStep) {
            runBackgroundStep();
        }
    }

    private void runBackgroundStep() {
        hasBackgroundStep = shard.runBackgroundStep();
        if (hasBackgroundStep) {
            execute(this::runBackgroundStep);
        }
    }

    private void execute(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            fatalErrorHandler.accept(e);
        }
    }
}
