package io.domicile.storage.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.PathChecks;
import io.domicile.storage.disk.ReservedDescriptors;
import io.domicile.storage.wal.LogCoverage;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory: whose it is, which disk it is, and whether its contents can be trusted to be current.
 * Every method blocks, and reports a failure as a {@link DataDirectoryException}.
 *
 * <pre>
 * label                 the stamp, the disk id and the retired disk ids
 * lock                  held by the running node
 * upgrade-confirmed     created by an operator who has not restored the stores of an earlier release
 * founding-confirmed    created by an operator who knows that the jurisdiction never had data
 * SUBJECT-refused-HASH  see OperatorConfirmation
 * trust-NONCE/          see TrustMarker
 * shard-N/log/          a write-ahead log, which the following shards without one share
 * shard-N/store/        a record store
 * </pre>
 *
 * <p>A {@link DiskPaths#walDirectory} takes the logs, and has a label, a lock and a trust marker of its own.
 */
public final class DataDirectory implements AutoCloseable {
    /** Release 0.1.0 gave id 1 to every disk of a new cluster. */
    private static final long MIN_RANDOM_DISK_ID = 2;

    static final String LABEL_NAME = "label";
    static final String LOCK_NAME = "lock";

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    /** An empty store is valid for a new node, so only this file's absence shows that a store was deleted. */
    static final String STORE_MARKER_NAME = "present";

    /** An interrupted {@link #replaceFile} leaves a file with this suffix. */
    public static final String TEMPORARY_SUFFIX = ".tmp";

    /** What a new file system or an interrupted first start leaves in a directory that is otherwise empty. */
    private static final Set<String> IGNORED_NAMES = Set.of("lost+found", LOCK_NAME, LABEL_NAME + TEMPORARY_SUFFIX);

    /** The node to which a directory belongs. */
    public record Stamp(String clusterId, String jurisdiction, String node, int shardCount) {
        private static final Pattern NAME_PATTERN = Pattern.compile("[\\p{Graph}&&[^\\\\]]+");

        public Stamp {
            if (shardCount < 1 || !Stream.of(clusterId, jurisdiction, node).allMatch(NAME_PATTERN.asMatchPredicate())) {
                throw new IllegalArgumentException("A stamp needs a positive shardCount, and a clusterId, jurisdiction"
                        + " and node of printable ASCII without spaces or backslashes");
            }
        }

        @Override
        public String toString() {
            return "node " + node + " (jurisdiction " + jurisdiction + ", cluster " + clusterId + ", shard count "
                    + shardCount + ")";
        }
    }

    interface FileOperation<T> {
        T run() throws IOException;
    }

    private final DirectoryLock lock;
    private final DiskLabel label;
    private final List<TrustMarker> markers;
    private volatile boolean untrusted;
    private volatile boolean unverified;
    private boolean renewalFailed;

    /** Its first hexadecimal digit is f, and the placeholders that recoveries count down from 0 never reach it. */
    private final long placeholderId = new SecureRandom().nextLong(-(1L << 59), -(1L << 32));

    private DataDirectory(DirectoryLock lock, DiskLabel label, List<TrustMarker> markers, boolean untrusted) {
        this.markers = markers;
        this.lock = lock;
        this.label = label;
        this.untrusted = untrusted;
    }

    public static void format(Path path, Stamp stamp) {
        format(new DiskPaths(path), stamp);
    }

    /** Makes empty or missing directories a trusted disk of a new cluster, with a random id. */
    public static void format(DiskPaths paths, Stamp stamp) {
        runOperation(paths.dataDirectory(), () -> {
            try (DirectoryLock lock = lockEmptyDirectories(paths)) {
                createLayout(lock, new DiskLabel(stamp, generateDiskId(), List.of(), paths));
                for (Path directory : lock.listDirectories()) {
                    new TrustMarker(directory).renewMarker();
                }
                return paths;
            }
        });
    }

    public static void formatReplacement(Path path, Stamp stamp, List<Long> retiredDiskIds) {
        formatReplacement(new DiskPaths(path), stamp, retiredDiskIds);
    }

    /**
     * Makes empty or missing directories an untrusted disk with a random id.
     *
     * @param retiredDiskIds the node's earlier disks, which the operator attests were destroyed
     */
    public static void formatReplacement(DiskPaths paths, Stamp stamp, List<Long> retiredDiskIds) {
        runOperation(paths.dataDirectory(), () -> {
            try (DirectoryLock lock = lockEmptyDirectories(paths)) {
                createLayout(lock, new DiskLabel(stamp, generateDiskId(), List.copyOf(retiredDiskIds), paths));
                return paths;
            }
        });
    }

    public static DataDirectory open(Path path, Stamp stamp, boolean restored) {
        return open(new DiskPaths(path), stamp, restored);
    }

    /**
     * Locks directories until {@link #close}, and makes their contents durable. Empty or missing ones become an untrusted disk
     * with a random id. One of another node, of another format version or with unrelated files is refused and left unchanged.
     *
     * @param restored the operator says that the disk may have been rolled back, so it becomes untrusted
     */
    public static DataDirectory open(DiskPaths paths, Stamp stamp, boolean restored) {
        return runOperation(paths.dataDirectory(), () -> {
            // Checked before the lock file is created, and again under the lock.
            readMatchingLabel(paths, stamp);
            DirectoryLock lock = DirectoryLock.acquireExclusiveLock(paths);
            try {
                DiskLabel label = readMatchingLabel(paths, stamp)
                        .orElseGet(() -> new DiskLabel(stamp, generateDiskId(), List.of(), paths));
                List<TrustMarker> markers = new ArrayList<>();
                boolean untrusted = restored;
                for (Path directory : lock.listDirectories()) {
                    StartupSync.syncDataDirectory(directory);
                    markers.add(new TrustMarker(directory));
                    untrusted = untrusted || !markers.getLast().isValid();
                }
                untrusted = untrusted || !hasAllStores(lock.getDataDirectory(), stamp);
                if (untrusted) {
                    for (TrustMarker marker : markers) {
                        marker.removeMarker();
                    }
                }
                boolean unverified = !untrusted && markers.getFirst().isInconclusive();
                if (unverified) {
                    markers.getFirst().keepInconclusive();
                }
                if (!untrusted) {
                    requireUnchangedStores(lock.getDataDirectory(), label, markers.getFirst());
                }
                createLayout(lock, label);
                DataDirectory directory = new DataDirectory(lock, label, markers, untrusted);
                directory.unverified = unverified;
                directory.renewTrustMarker();
                return directory;
            } catch (IOException | RuntimeException e) {
                lock.close();
                throw e;
            }
        });
    }

    /** Returns whether the directories hold only what {@link #format} wrote, perhaps interrupted. It takes no lock. */
    public static boolean isUnused(DiskPaths paths) {
        return runOperation(paths.dataDirectory(), () -> {
            boolean isUnused = readLabel(paths.dataDirectory())
                    .filter(label -> label.retiredDiskIds().isEmpty())
                    .isPresent();
            for (Path path : paths.listDirectories()) {
                isUnused = isUnused && (!PathChecks.isPresent(path) || UnusedLayout.isUnused(path.toRealPath()));
            }
            return isUnused;
        });
    }

    /** Empties {@linkplain #isUnused unused} directories. One with another stamp is refused. */
    public static void clearIfUnused(DiskPaths paths, Stamp stamp) {
        if (isUnused(paths)) {
            runOperation(paths.dataDirectory(), () -> {
                try (DirectoryLock lock = DirectoryLock.acquireExclusiveLock(paths)) {
                    readMatchingLabel(paths, stamp);
                    UnusedLayout.deleteIfUnused(lock.listDirectories());
                    return paths;
                }
            });
        }
    }

    /** Returns the disk id, if the directory has one. It takes no lock. */
    public static OptionalLong readDiskId(Path path) {
        return runOperation(path, () -> readLabel(path)).stream()
                .mapToLong(DiskLabel::diskId)
                .findFirst();
    }

    /** Returns the ids that {@link #formatReplacement} recorded. It takes no lock. */
    public static List<Long> readRetiredDiskIds(Path path) {
        return runOperation(path, () -> readLabel(path))
                .map(DiskLabel::retiredDiskIds)
                .orElse(List.of());
    }

    public long getDiskId() {
        return label.diskId();
    }

    public List<Long> getRetiredDiskIds() {
        return label.retiredDiskIds();
    }

    /** Returns whether the directory was empty or may be an old copy. It stays true until {@link #markTrusted}. */
    public boolean isUntrusted() {
        return untrusted;
    }

    /** Returns a nonzero hash of the paths, devices and file systems of the directories. */
    public long computeLocationId() {
        return runOperation(lock.getDataDirectory(), () -> {
            StringBuilder location = new StringBuilder();
            for (Path directory : lock.listDirectories()) {
                Path realPath = directory.toRealPath();
                location.append(Files.getAttribute(realPath, "unix:dev"))
                        .append(realPath)
                        .append(readVolumeCreationTime(realPath));
            }
            return UUID.nameUUIDFromBytes(location.toString().getBytes(StandardCharsets.UTF_8))
                    .getMostSignificantBits();
        });
    }

    /** Returns the birth time of the volume's top directory, since the volumes of two machines often have the same device number. */
    private static Object readVolumeCreationTime(Path directory) throws IOException {
        Object device = Files.getAttribute(directory, "unix:dev");
        Path top = directory;
        for (Path parent = top.getParent();
                parent != null && Files.getAttribute(parent, "unix:dev").equals(device);
                parent = parent.getParent()) {
            top = parent;
        }
        return Files.getAttribute(top, "creationTime");
    }

    /** Returns the random disk id that stands for the original, if this process runs on a copy. */
    public long getPlaceholderId() {
        return placeholderId;
    }

    /**
     * Returns whether release 0.1.0 left the directory, and a tool has either restored it or changed its metadata. It stays true
     * until {@link #markTrusted}.
     */
    public boolean isUnverified() {
        return unverified;
    }

    /** Trusts the directory from now on. Call it once every shard has durably recorded that it must recover. */
    public synchronized void markTrusted() {
        untrusted = false;
        unverified = false;
        renewTrustMarker();
    }

    /**
     * Makes the copies that were taken until now recognizable, even if they are restored over this directory. A running
     * node calls it periodically. A failure, as on a full volume, is only logged: it changes nothing, and the next call
     * tries again.
     */
    public synchronized void renewTrustMarker() {
        if (untrusted || unverified || !lock.isHeld()) {
            return;
        }
        try {
            for (TrustMarker marker : markers) {
                marker.renewMarker();
            }
            renewalFailed = false;
        } catch (IOException | UncheckedIOException e) {
            if (!renewalFailed) {
                LOG.warn(
                        "Cannot renew the trust marker of {}, and will retry: {}",
                        lock.getDataDirectory(),
                        e.toString());
            }
            renewalFailed = true;
        }
    }

    public OperatorConfirmation getFoundingConfirmation() {
        return OperatorConfirmation.createForFounding(lock.getDataDirectory(), label.diskId());
    }

    public List<LogDirectory> listLogDirectories() {
        return label.listLogDirectories(lock.listDirectories().getLast());
    }

    public Path getStoreDirectory(int shardIndex) {
        return getStoreDirectory(lock.getDataDirectory(), shardIndex);
    }

    static Path getStoreDirectory(Path directory, int shardIndex) {
        return directory.resolve("shard-" + shardIndex, "store");
    }

    @Override
    public synchronized void close() {
        renewTrustMarker();
        runOperation(lock.getDataDirectory(), () -> {
            lock.close();
            return lock;
        });
    }

    /** Replaces a file atomically and durably. */
    public static void replaceFile(Path file, String contents) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
        ReservedDescriptors.runOpener(
                () -> Files.writeString(temporaryFile, contents, CREATE, TRUNCATE_EXISTING, WRITE, SYNC));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileDisk.syncDirectory(file.resolveSibling("."));
    }

    /** Creates whatever is missing. The label comes first, so an interrupted format leaves an untrusted disk. */
    private static void createLayout(DirectoryLock lock, DiskLabel label) throws IOException {
        Path directory = lock.getDataDirectory();
        Path logRoot = lock.listDirectories().getLast();
        boolean isSeparate = !logRoot.equals(directory);
        boolean isNew = writeLabelIfMissing(directory, label);
        if (isSeparate) {
            isNew = writeLabelIfMissing(logRoot, label.createWalLabel());
        }
        for (LogDirectory log : label.listLogDirectories(logRoot)) {
            Files.createDirectories(log.path());
            if (isNew) {
                // Formatting runs no background work, so neither callback is used.
                SharedLog.format(
                        new FileDisk(log.path(), Runnable::run, _ -> {}), LogSettings.DEFAULT, log.shardCount());
            }
            if (isSeparate) {
                FileDisk.syncDirectory(log.path().resolve(".."));
                FileDisk.syncDirectory(logRoot);
            }
        }
        for (int shardIndex = 0; shardIndex < label.stamp().shardCount(); shardIndex++) {
            Path storeDirectory = Files.createDirectories(getStoreDirectory(directory, shardIndex));
            // A truncation would change the modification time, which StoreFileTimes compares.
            Files.write(storeDirectory.resolve(STORE_MARKER_NAME), new byte[0], CREATE, WRITE);
            FileDisk.syncDirectory(storeDirectory);
            FileDisk.syncDirectory(storeDirectory.resolve(".."));
        }
        FileDisk.syncDirectory(directory);
    }

    private static boolean writeLabelIfMissing(Path directory, DiskLabel label) throws IOException {
        restrictToOwner(directory);
        boolean isMissing = !PathChecks.isPresent(directory.resolve(LABEL_NAME));
        if (isMissing) {
            replaceFile(directory.resolve(LABEL_NAME), label.encodeLabel());
            FileDisk.syncDirectory(directory.resolve(".."));
        }
        return isMissing;
    }

    private static boolean hasAllStores(Path directory, Stamp stamp) throws IOException {
        for (int shardIndex = 0; shardIndex < stamp.shardCount(); shardIndex++) {
            if (!PathChecks.isPresent(getStoreDirectory(directory, shardIndex).resolve(STORE_MARKER_NAME))) {
                return false;
            }
        }
        return true;
    }

    /** Only the operator knows whether such a store was restored. Trust could lose writes, and distrust needs all regions. */
    private static void requireUnchangedStores(Path directory, DiskLabel label, TrustMarker marker) throws IOException {
        OperatorConfirmation confirmation =
                OperatorConfirmation.createForUpgrade(directory, label.stamp().shardCount());
        for (LogDirectory log : label.listLogDirectories(directory)) {
            if (!PathChecks.isPresent(log.path())) {
                continue;
            }
            // Reading runs no background work, so neither callback is used.
            FileDisk logDisk = new FileDisk(log.path(), Runnable::run, _ -> {});
            if (!SharedLog.lacksCommitNumbers(logDisk, LogSettings.DEFAULT)) {
                continue;
            }
            FileTime renewalTime = marker.readRenewalTime();
            FileTime logTime = StoreFileTimes.readLastWriteTime(log.path(), "");
            FileTime confirmationTime = confirmation.readConfirmationTime();
            // A confirmation ends when the earlier release writes to the log again.
            boolean isConfirmed = confirmationTime.toMillis() != 0 && confirmationTime.compareTo(logTime) >= 0;
            for (int index = log.firstShardIndex(); index < log.firstShardIndex() + log.shardCount(); index++) {
                Path store = getStoreDirectory(directory, index);
                // An election verifies only the log, and a backup of a running node can have an older store.
                boolean needsConfirmation =
                        (marker.isInconclusive() && StoreFileTimes.hasChangedManifest(store, logTime))
                                || (StoreFileTimes.isChangedAfterStop(store, log.path(), renewalTime)
                                        && LogCoverage.dependsOnStore(
                                                logDisk, LogSettings.DEFAULT, index - log.firstShardIndex()));
                if (StoreFileTimes.mayBeRestored(store, log.path(), renewalTime, confirmationTime)
                        || (needsConfirmation && !isConfirmed)) {
                    confirmation.recordRefusal();
                    throw new DataDirectoryException("Cannot upgrade " + store
                            + ": it has changed after the last write to its log."
                            + " If you restored or deleted its files, start once with --restored. If not, as after chown, chmod or a complete copy,"
                            + " run 'touch " + confirmation.getConfirmationPath()
                            + "' and start again");
                }
            }
        }
    }

    /** Keeps a mode without access for others, since an operator has chosen that. */
    private static void restrictToOwner(Path directory) {
        try {
            String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(directory));
            if (!permissions.endsWith("---")) {
                Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            }
        } catch (IOException e) {
            LOG.warn(
                    "Every user can access {}; give it to the node's user, or run 'chmod o=' on it: {}",
                    directory,
                    e.toString());
        }
    }

    static Optional<DiskLabel> readLabel(Path path) throws IOException {
        Path file = path.resolve(LABEL_NAME);
        return PathChecks.isPresent(file) ? Optional.of(DiskLabel.readLabel(file)) : Optional.empty();
    }

    /** Returns the label if it has {@code stamp}, nothing if the directory is empty, and throws otherwise. */
    private static Optional<DiskLabel> readMatchingLabel(DiskPaths paths, Stamp stamp) throws IOException {
        Path path = paths.dataDirectory();
        Optional<DiskLabel> label = readLabel(path);
        if (label.isEmpty()) {
            requireEmpty(path, "has no label file and is not empty");
        } else if (!label.get().stamp().equals(stamp)) {
            throw new DataDirectoryException(
                    "Data directory " + path + " belongs to " + label.get().stamp() + ", not to " + stamp);
        }
        WalDirectoryCheck.requireSameDisk(paths, label);
        return label;
    }

    private static DirectoryLock lockEmptyDirectories(DiskPaths paths) throws IOException {
        String problem = "cannot be formatted because it is not empty";
        for (Path path : paths.listDirectories()) {
            requireEmpty(path, problem);
        }
        DirectoryLock lock = DirectoryLock.acquireExclusiveLock(paths);
        try {
            for (Path path : paths.listDirectories()) {
                requireEmpty(path, problem);
            }
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    static void requireEmpty(Path path, String problem) throws IOException {
        if (!PathChecks.isPresent(path)) {
            return;
        }
        try (Stream<Path> entries = Files.list(path)) {
            Optional<String> name = entries.map(entry -> entry.getFileName().toString())
                    .filter(entryName -> !isIgnoredName(entryName))
                    .findFirst();
            if (name.isPresent()) {
                throw new DataDirectoryException("Data directory " + path + " " + problem + ": it holds " + name.get());
            }
        }
    }

    static boolean isIgnoredName(String name) {
        return IGNORED_NAMES.contains(name) || OperatorConfirmation.usesFileName(name);
    }

    private static long generateDiskId() {
        return new SecureRandom().nextLong(MIN_RANDOM_DISK_ID, Long.MAX_VALUE);
    }

    static <T> T runOperation(Path path, FileOperation<T> operation) {
        try {
            return operation.run();
        } catch (IOException | UncheckedIOException e) {
            throw new DataDirectoryException("Cannot use data directory " + path + ": " + e, e);
        }
    }
}
