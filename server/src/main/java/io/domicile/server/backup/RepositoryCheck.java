package io.domicile.server.backup;

import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.file.SegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that an agent has all files of its original repository, before it opens a store. An open discards what the files lack, and
 * the agent would sign erasures for files that are elsewhere.
 */
record RepositoryCheck(AgentFiles files) {
    private static final Logger LOG = LoggerFactory.getLogger(RepositoryCheck.class);
    private static final int FIRST_START_FORMAT_VERSION = 1;

    /** No copy has the inode number and the birth time of the label. Without birth times, the latter is its modification time. */
    private record FirstStart(int formatVersion, long labelInode, String labelBirthTime) {}

    /** Throws an {@link IllegalArgumentException} for the operator, and changes nothing. */
    void requireOriginalFiles(int shardCount) throws IOException {
        boolean isRecorded = Files.exists(files.getFirstStartFile());
        boolean hasStarted = isRecorded || hasSegments(shardCount);
        boolean mayLackStores = !hasStarted && Files.exists(files.getNeverStartedFile());
        for (int index = 0; index < shardCount; index++) {
            Path store = files.findStoreDirectory(index);
            Optional<Path> missingFile = Files.isDirectory(store)
                    ? SegmentStore.findMissingFile(FileDisk.openReadOnly(store), /* mayBeNew= */ !hasStarted)
                            .map(store::resolve)
                    : Optional.of(store).filter(_ -> !mayLackStores);
            if (missingFile.isPresent()) {
                throw new IllegalArgumentException(missingFile.get()
                        + " is missing or damaged, and nothing was changed; put the file back, or else run 'backup add' with a new name,"
                        + " and 'backup remove' once this repository is destroyed"
                        + (hasStarted
                                ? ""
                                : "; if this agent has never run, run: touch " + files.getNeverStartedFile()));
            }
        }
        if (isRecorded
                && !Files.exists(files.getMoveConfirmationFile())
                && !AgentFiles.readJson(files.getFirstStartFile(), FirstStart.class)
                        .equals(describeLabel())) {
            throw new IllegalArgumentException(files.findDataDirectory()
                    + " is a copy, or was moved from another volume, whose blocks no erasure would reach; destroy that volume or its key,"
                    + " and then run: touch " + files.getMoveConfirmationFile());
        }
    }

    /** Call it once every store exists. */
    void recordFirstStart() {
        try {
            if (!Files.exists(files.getFirstStartFile()) || Files.exists(files.getMoveConfirmationFile())) {
                DataDirectory.replaceFile(files.getFirstStartFile(), StrictJson.encodeIndented(describeLabel()));
                Files.deleteIfExists(files.getMoveConfirmationFile());
            }
            Files.deleteIfExists(files.getNeverStartedFile());
        } catch (IOException e) {
            // A full volume must not stop the erasures.
            LOG.warn("Cannot record the first start, so the next one cannot notice a missing store: {}", e.toString());
        }
    }

    /** No store has a segment before all stores exist. */
    private boolean hasSegments(int shardCount) throws IOException {
        for (int index = 0; index < shardCount; index++) {
            Path store = files.findStoreDirectory(index);
            if (Files.isDirectory(store)
                    && FileDisk.openReadOnly(store).listFiles().stream()
                            .anyMatch(name -> SegmentFiles.parseSlot(name) >= 0)) {
                return true;
            }
        }
        return false;
    }

    private FirstStart describeLabel() throws IOException {
        Path label = files.findLabelFile();
        return new FirstStart(
                FIRST_START_FORMAT_VERSION,
                (long) Files.getAttribute(label, "unix:ino"),
                Files.readAttributes(label, BasicFileAttributes.class)
                        .creationTime()
                        .toString());
    }
}
