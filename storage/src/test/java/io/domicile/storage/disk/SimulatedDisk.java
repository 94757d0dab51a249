package io.domicile.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic in-memory device with fault injection, for one node. It has no threads: background work runs in
 * events of the injected scheduler. A <em>mutation</em> is a write, a sync or a directory operation.
 */
public final class SimulatedDisk {
    /** The simulator's event queue. */
    public interface Scheduler {
        void schedule(long delayNanos, Runnable event);
    }

    /**
     * The device's parameters.
     *
     * @param sectorBytes the unit in which a crash tears writes, and the alignment of direct I/O
     * @param minTaskNanos lower bound of a background task's duration
     * @param maxTaskNanos upper bound of a background task's duration
     */
    public record Settings(int sectorBytes, long minTaskNanos, long maxTaskNanos) {
        public static final Settings DEFAULT = new Settings(64, 100_000, 2_000_000);
    }

    /** A write of zeros over other bytes, through the page cache. */
    public enum Overwrite {
        ANY_RANGE,
        /** It leaves nothing but zeros in the file. */
        WHOLE_FILE
    }

    /** An immutable copy of the device. */
    public static final class Snapshot {
        public static final Snapshot EMPTY = new Snapshot(new SimulatedFileSystem());

        private final SimulatedFileSystem fileSystem;

        private Snapshot(SimulatedFileSystem fileSystem) {
            this.fileSystem = fileSystem;
        }

        /** Returns a snapshot in which the paths that match {@code selector} are as in {@code source}. */
        public Snapshot replaceFiles(Predicate<String> selector, Snapshot source) {
            SimulatedFileSystem copy = fileSystem.copyFileSystem();
            copy.replaceFiles(selector, source.fileSystem);
            return new Snapshot(copy);
        }
    }

    /** Unwinds the code that reached an armed crash point. It is an Error so that storage code does not catch it. */
    public static final class CrashPoint extends Error {
        private static final long serialVersionUID = 1;
        private final transient Runnable listener;

        private CrashPoint(Runnable listener) {
            super("Simulated crash point", null, false, false);
            this.listener = listener;
        }

        void notifyListener() {
            listener.run();
        }
    }

    private static final double[] KEEP_PROBABILITIES = {0, 0.5, 0.5, 0.9, 1};

    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final Settings settings;
    private final List<Runnable> stalledSteps = new ArrayList<>();
    private SimulatedFileSystem fileSystem = new SimulatedFileSystem();
    private long capacityBytes = 1L << 50;
    private int processId;
    private long mutationCount;
    private boolean stalled;
    private @Nullable String hungQueueName;
    private final Map<String, Duration> delaysByQueueName = new HashMap<>();
    private long syncsUntilFailure = -1;
    private @Nullable Overwrite failingOverwrite;
    private long readsUntilOutage;
    private long failingReadCount;
    private int maxFileCount = Integer.MAX_VALUE;
    private boolean outageReportsEio;
    private boolean inBackgroundTask;
    private @Nullable CrashPoint crashPoint;
    private long mutationsUntilCrash;
    private boolean crashInForeground;

    public SimulatedDisk(long seed, Scheduler scheduler, Settings settings) {
        this.random = new SplittableRandom(seed);
        this.scheduler = scheduler;
        this.settings = settings;
    }

    /** Opens a directory for the current process. The arguments are those of {@link FileDisk}. */
    public Disk openDirectory(String name, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler) {
        return new SimulatedDirectory(this, name, completionExecutor, fatalErrorHandler);
    }

    /** Ends the process: handles, tasks and completions are gone, but unsynced changes stay in the page cache. */
    public void killProcess() {
        processId++;
        crashPoint = null;
        stalledSteps.clear();
    }

    /** Cuts the power: ends the process, and loses or tears whatever was not synced. */
    public void crash() {
        killProcess();
        fileSystem.loseUnsyncedChanges(random, settings.sectorBytes, drawKeepProbability());
    }

    /**
     * Lets background tasks perform {@code allowedMutationCount} mutations, and aborts the task that attempts another.
     *
     * @param listener called then; it must call {@link #crash} or {@link #killProcess}
     */
    public void armCrashPoint(long allowedMutationCount, Runnable listener) {
        crashPoint = new CrashPoint(listener);
        mutationsUntilCrash = allowedMutationCount;
        crashInForeground = false;
    }

    /**
     * Like {@link #armCrashPoint}, but also counts mutations outside background tasks, such as those of recovery. There
     * the caller catches {@link CrashPoint}, and the listener is not called.
     */
    public void armCrashPointIncludingForeground(long allowedMutationCount, Runnable listener) {
        armCrashPoint(allowedMutationCount, listener);
        crashInForeground = true;
    }

    public void disarmCrashPoint() {
        crashPoint = null;
    }

    /** While stalled, no background task starts or completes. */
    public void setStalled(boolean stalled) {
        this.stalled = stalled;
        if (!stalled) {
            stalledSteps.forEach(this::scheduleStep);
            stalledSteps.clear();
        }
    }

    /** No further task of a queue with this name starts. */
    public void hangQueues(String name) {
        hungQueueName = name;
    }

    /** Each further task of a queue with this name starts {@code delay} later. */
    public void delayQueues(String name, Duration delay) {
        delaysByQueueName.put(name, delay);
    }

    void scheduleTask(String queueName, Runnable start) {
        Duration delay = delaysByQueueName.get(queueName);
        if (delay == null) {
            scheduleStep(start);
        } else {
            scheduler.schedule(delay.toNanos(), () -> scheduleStep(start));
        }
    }

    boolean isQueueHung(String name) {
        return name.equals(hungQueueName);
    }

    /** Sets the device's size. With 0, every allocation fails. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Sets the number of inodes, which does not affect the reported free space. */
    public void setMaxFileCount(int maxFileCount) {
        this.maxFileCount = maxFileCount;
    }

    boolean hasFreeInode() {
        return getFileSystem().getFiles().size() < maxFileCount;
    }

    public void failNextSync() {
        failSyncAfter(0);
    }

    /**
     * Lets {@code allowedSyncCount} syncs succeed and makes the next one throw. Some of that file's dirty sectors then
     * never reach the device, although the page cache shows them until {@link #evictCleanPages} or {@link #crash}.
     */
    public void failSyncAfter(long allowedSyncCount) {
        syncsUntilFailure = allowedSyncCount;
    }

    /** Makes the next sync of such an overwrite fail, in addition to that of {@link #failSyncAfter}. Null cancels it. */
    public void setFailingOverwrite(@Nullable Overwrite overwrite) {
        failingOverwrite = overwrite;
    }

    public boolean hasPendingSyncFailure() {
        return syncsUntilFailure >= 0 || failingOverwrite != null;
    }

    /**
     * Lets {@code allowedReadCount} reads succeed, and makes the next {@code readCount} fail although no data is lost.
     *
     * @param reportsEio the errno is that of a media error, as with every failed read through the page cache
     */
    public void failReadsAfter(long allowedReadCount, long readCount, boolean reportsEio) {
        readsUntilOutage = allowedReadCount;
        failingReadCount = readCount;
        outageReportsEio = reportsEio;
    }

    public void cancelReadFailures() {
        failingReadCount = 0;
    }

    public void evictCleanPages() {
        fileSystem.getFiles().values().forEach(SimulatedFile::evictCleanPages);
    }

    /** Flips a random bit of a random nonempty file whose path starts with {@code pathPrefix}, if there is one. */
    public boolean corruptRandomBit(String pathPrefix) {
        return damageRandomOffset(pathPrefix, this::corruptBit);
    }

    /** Does the same as {@link #corruptRandomBit}, but with {@link #makeSectorUnreadable}. */
    public boolean makeRandomSectorUnreadable(String pathPrefix) {
        return damageRandomOffset(pathPrefix, this::makeSectorUnreadable);
    }

    /**
     * Makes reads of the sector around {@code offset} throw {@link UnreadableRangeException} until a write touches it.
     * {@link #containsBytes} still finds its bytes.
     */
    public void makeSectorUnreadable(String path, int offset) {
        int sectorOffset = offset / settings.sectorBytes * settings.sectorBytes;
        fileSystem.getFile(path).makeUnreadable(sectorOffset, sectorOffset + settings.sectorBytes);
    }

    private boolean damageRandomOffset(String pathPrefix, ObjIntConsumer<String> damage) {
        List<String> paths = listPaths().stream()
                .filter(path -> path.startsWith(pathPrefix) && getFileSizeBytes(path) > 0)
                .toList();
        if (paths.isEmpty()) {
            return false;
        }
        String path = paths.get(random.nextInt(paths.size()));
        damage.accept(path, random.nextInt(getFileSizeBytes(path)));
        return true;
    }

    /** Flips a random bit of the byte at {@code offset}. */
    public void corruptBit(String path, int offset) {
        fileSystem.getFile(path).flipBit(offset, random.nextInt(Byte.SIZE));
    }

    /** Lists all files as {@code directory/name}, in ascending order. */
    public List<String> listPaths() {
        return List.copyOf(fileSystem.getFiles().keySet());
    }

    public int getFileSizeBytes(String path) {
        return fileSystem.getFile(path).getSizeBytes();
    }

    /** Returns a file as the page cache shows it, including the bytes of its unreadable sectors. */
    public byte[] copyRawBytes(String path) {
        ByteBuffer bytes = ByteBuffer.allocate(getFileSizeBytes(path));
        fileSystem.getFile(path).read(0, bytes);
        return bytes.array();
    }

    /** Copies the device as a crash at this moment could leave it. */
    public Snapshot takeSnapshot() {
        return new Snapshot(copyAfterCrash(random, 0.5));
    }

    /** Ends the process and rolls the device back. */
    public void restoreSnapshot(Snapshot snapshot) {
        killProcess();
        fileSystem = snapshot.fileSystem.copyFileSystem();
    }

    /** Ends the process and replaces the device with an empty one. */
    public void wipe() {
        killProcess();
        fileSystem = new SimulatedFileSystem();
    }

    /** Returns an independent device with only what is certain to survive a crash. This device is unaffected. */
    public SimulatedDisk copyDurableState(Scheduler copyScheduler) {
        SimulatedDisk copy = new SimulatedDisk(0, copyScheduler, settings);
        copy.fileSystem = copyAfterCrash(copy.random, 0);
        return copy;
    }

    /** Searches all files, deleted files that were not overwritten, and bytes whose overwrite is not durable yet. */
    public boolean containsBytes(byte[] pattern) {
        return fileSystem.containsBytes(pattern);
    }

    public long getUsedBytes() {
        return fileSystem.getUsedBytes();
    }

    public long getMutationCount() {
        return mutationCount;
    }

    private SimulatedFileSystem copyAfterCrash(SplittableRandom crashRandom, double keepProbability) {
        SimulatedFileSystem copy = fileSystem.copyFileSystem();
        copy.loseUnsyncedChanges(crashRandom, settings.sectorBytes, keepProbability);
        return copy;
    }

    SimulatedFileSystem getFileSystem() {
        return fileSystem;
    }

    int getProcessId() {
        return processId;
    }

    int getSectorBytes() {
        return settings.sectorBytes;
    }

    long getUsableBytes() {
        return hasFreeInode() ? Math.max(0, capacityBytes - getUsedBytes()) : 0;
    }

    /** Schedules the start or the completion of a task, each of which takes half of the task's duration. */
    void scheduleStep(Runnable step) {
        scheduler.schedule(random.nextLong(settings.minTaskNanos, settings.maxTaskNanos + 1) / 2, () -> {
            if (stalled) {
                stalledSteps.add(step);
            } else {
                step.run();
            }
        });
    }

    <T> T runBackgroundTask(Supplier<T> task) {
        inBackgroundTask = true;
        try {
            return task.get();
        } finally {
            inBackgroundTask = false;
        }
    }

    /** Runs a test's own {@code inspection}, whose reads neither fail nor count for {@link #failReadsAfter}. */
    public <T> T callWithoutReadFailures(Supplier<T> inspection) {
        long remainingCount = failingReadCount;
        failingReadCount = 0;
        T result = inspection.get();
        failingReadCount = remainingCount;
        return result;
    }

    void beginRead() throws IOException {
        if (failingReadCount > 0 && readsUntilOutage-- <= 0) {
            failingReadCount--;
            throw new IOException(outageReportsEio ? Errno.EIO.getMessage() : "Simulated transport error");
        }
    }

    void beginMutation() {
        CrashPoint armedCrashPoint = crashPoint;
        if (armedCrashPoint != null && (inBackgroundTask || crashInForeground) && mutationsUntilCrash-- == 0) {
            crashPoint = null;
            throw armedCrashPoint;
        }
        mutationCount++;
    }

    void beginDirectorySync() {
        beginMutation();
        if (isSyncFailureDue()) {
            throw createSyncFailure();
        }
    }

    void syncFile(SimulatedFile file, boolean direct) {
        beginMutation();
        boolean failsOverwrite = failingOverwrite != null
                && !direct
                && file.hasUnsyncedErasure()
                && (failingOverwrite == Overwrite.ANY_RANGE || file.isZero());
        if (failsOverwrite) {
            failingOverwrite = null;
        }
        if (failsOverwrite || isSyncFailureDue()) {
            // A direct write is not in the page cache. It either stays in the device's volatile cache, or is lost.
            if (!direct || random.nextBoolean()) {
                file.failSync(random, settings.sectorBytes, drawKeepProbability());
            }
            if (direct) {
                file.evictCleanPages();
            }
            throw createSyncFailure();
        }
        file.sync();
    }

    private boolean isSyncFailureDue() {
        return syncsUntilFailure >= 0 && syncsUntilFailure-- == 0;
    }

    private static UncheckedIOException createSyncFailure() {
        return new UncheckedIOException(new IOException("Simulated sync failure"));
    }

    private double drawKeepProbability() {
        return KEEP_PROBABILITIES[random.nextInt(KEEP_PROBABILITIES.length)];
    }
}
