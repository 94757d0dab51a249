package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The files and threads of a log, which holds one <em>stream</em> of records for each of several shards. One queue
 * commits the records of all streams together. Another allocates, erases and recycles segments, so that a commit is one
 * write and one sync of space that already exists. Any thread may call it, or run the completions of its disk.
 */
public final class SharedLog implements AutoCloseable {
    private final Disk disk;
    private final LogSettings settings;
    private final SegmentFiles files;
    private final List<RecoveredStream> recoveredStreams;
    private final List<LogStream> streams = new ArrayList<>();
    private final AtomicLong intentBytes = new AtomicLong();
    private final WriteFrontier frontier;
    private final Committer committer;
    private final CommitCycle commitCycle;
    private final LogMaintenance maintenance;
    private final WorkQueue commitQueue;
    private final WorkQueue maintenanceQueue;
    private final Map<Integer, WorkQueue> readQueuesByStream = new ConcurrentHashMap<>();
    private final AtomicBoolean committerRunning = new AtomicBoolean();
    private volatile Manifest manifest;

    private SharedLog(Disk disk, LogSettings settings, int streamCount, SegmentFiles files, CommitCycle commitCycle) {
        ManifestFiles manifestFiles = new ManifestFiles(disk, settings);
        RecoveredContents contents = new RecoveredContents(settings, streamCount);
        LogRecovery.Result recovered = new LogRecovery(settings, files, manifestFiles, contents).recoverLog();
        this.disk = disk;
        this.settings = settings;
        this.files = files;
        this.commitCycle = commitCycle;
        manifest = recovered.manifest();
        recoveredStreams = contents.getStreams();
        for (int index = 0; index < streamCount; index++) {
            RecoveredStream stream = recoveredStreams.get(index);
            long lastPosition = manifest.starts().get(index).position() + stream.getRecordCount() - 1;
            streams.add(new LogStream(index, settings.getQueueChunkBytes(), lastPosition, stream.getRecordBytes()));
        }
        frontier = new WriteFrontier(recovered.nextOffset());
        committer = new Committer(settings, files, streams, frontier, contents.getIndexes(), recovered.chainChecksum());
        committer.setLimitOffset(manifest.endOffset());
        maintenance = new LogMaintenance(
                disk,
                settings,
                files,
                manifestFiles,
                frontier,
                contents.getIndexes(),
                streams,
                manifest,
                recovered.firstOffset());
        commitQueue = disk.openQueue("log-commit");
        maintenanceQueue = disk.openQueue("log-maintenance");
    }

    /** Returns whether the log has a format that cannot reveal a restored store. It changes nothing. */
    public static boolean lacksCommitNumbers(Disk disk, LogSettings settings) {
        return new ManifestFiles(disk, settings).lacksCommitNumbers();
    }

    /** Creates an empty, undamaged log in an empty directory. */
    public static void format(Disk disk, LogSettings settings, int streamCount) {
        List<String> fileNames = disk.listFiles();
        if (!fileNames.isEmpty()) {
            throw new IllegalStateException("Cannot format a log in a directory that holds " + fileNames.getFirst());
        }
        new ManifestFiles(disk, settings).writeManifest(Manifest.createEmpty(streamCount, 0, false));
    }

    /**
     * Recovers the log in a directory, blocking. An unformatted directory gives an empty, damaged log.
     *
     * @param settings its spare space is that of one stream
     * @throws IllegalStateException with nothing changed, if the log has another format version, stream count or sizes
     */
    public static SharedLog open(Disk disk, LogSettings settings, int streamCount, CommitCycle commitCycle) {
        SegmentFiles files = new SegmentFiles(disk, settings);
        try {
            return new SharedLog(disk, settings.multiplySpareSpace(streamCount), streamCount, files, commitCycle);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    /** Returns a stream, at most once. {@code shardExecutor} runs an action on the shard's thread, and then a flush. */
    public SegmentedLog openStream(int index, Executor shardExecutor, Scheduler scheduler) {
        return openStream(index, shardExecutor, scheduler, () -> {});
    }

    SegmentedLog openStream(int index, Executor shardExecutor, Scheduler scheduler, Runnable onClosed) {
        return new SegmentedLog(
                this, streams.get(index), recoveredStreams.get(index), commitCycle, shardExecutor, scheduler, onClosed);
    }

    /** Stores the end of the durable records in the manifest, blocking, and closes the log. The shards must have stopped. */
    public void shutDown() {
        commitQueue.close();
        maintenanceQueue.close();
        try {
            maintenance.storeSyncedOffset();
        } finally {
            close();
        }
    }

    /** Releases resources without making anything durable. No stream may be used afterwards. */
    @Override
    public void close() {
        commitQueue.close();
        maintenanceQueue.close();
        readQueuesByStream.values().forEach(WorkQueue::close);
        files.close();
    }

    long queryUsableBytes() {
        return disk.getUsableBytes();
    }

    LogSettings getSettings() {
        return settings;
    }

    SegmentFiles getFiles() {
        return files;
    }

    WorkQueue getReadQueue(int streamIndex) {
        return readQueuesByStream.computeIfAbsent(streamIndex, _ -> disk.openQueue("log-read"));
    }

    void addIntentBytes(long deltaBytes) {
        intentBytes.addAndGet(deltaBytes);
    }

    /** Returns the space that the commits of the open intents of all streams will take. */
    long getIntentSpaceBytes() {
        return settings.getMaxEncodedBytes(intentBytes.get(), true);
    }

    int getStreamCount() {
        return streams.size();
    }

    Manifest getManifest() {
        return manifest;
    }

    long getDurableOffset() {
        return frontier.getDurableOffset();
    }

    /** Starts the commit thread's task unless it is running. */
    void startCommitter() {
        if (!committerRunning.get() && committerRunning.compareAndSet(false, true)) {
            commitQueue.submit(() -> committer.runCommits(commitCycle), this::finishCommitter);
        }
    }

    /** Runs {@code task} on the maintenance queue, and publishes its manifest before {@code onCompleted} runs. */
    <T> void submitMaintenance(Function<LogMaintenance, T> task, Consumer<T> onCompleted) {
        maintenanceQueue.<Runnable>submit(
                () -> {
                    T result = task.apply(maintenance);
                    Manifest newManifest = maintenance.getManifest();
                    return () -> {
                        committer.setLimitOffset(newManifest.endOffset());
                        manifest = newManifest;
                        onCompleted.accept(result);
                    };
                },
                Runnable::run);
    }

    /** A shard whose records were published too late for the task starts the next one at its flush. */
    private void finishCommitter(List<LogStream> advancedStreams) {
        committerRunning.set(false);
        for (LogStream stream : streams) {
            if (advancedStreams.contains(stream) || stream.queue.hasPublishedElements()) {
                stream.wakeShard.run();
            }
        }
    }
}
