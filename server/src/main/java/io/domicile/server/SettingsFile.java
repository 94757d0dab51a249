package io.domicile.server;

import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a data directory records the verified secret's fingerprint and the founding jurisdictions. A missing
 * or damaged file only makes the node verify them again. Thread-safe.
 */
public final class SettingsFile implements AutoCloseable {
    public static final String FILE_NAME = "cluster-settings.json";

    private static final int FORMAT_VERSION = 1;
    private static final Logger LOG = LoggerFactory.getLogger(SettingsFile.class);

    /** Node ids and witnesses derive from the order of {@code jurisdictions}. */
    record Settings(String secretFingerprint, List<String> jurisdictions) {}

    record Document(int formatVersion, long checksum, Settings settings) {
        static Document create(Settings settings) {
            return new Document(FORMAT_VERSION, TopologyHolder.computeChecksum(settings), settings);
        }
    }

    private final Path file;
    private final Settings configured;
    private final boolean wasPresent;
    private boolean closed;

    /** Reads the file of the locked data directory, and throws {@link IllegalArgumentException} if it has other settings. */
    SettingsFile(NodeSetup setup) throws IOException {
        file = setup.config.dataDirectory().resolve(FILE_NAME);
        configured = new Settings(setup.secretFingerprint, setup.topology.listFounderNames());
        Optional<Settings> contents = readSettings(file);
        wasPresent = contents.isPresent();
        Settings stored = contents.orElse(configured);
        if (!stored.secretFingerprint().equals(configured.secretFingerprint())) {
            throw new IllegalArgumentException(setup.describeWrongSecret("it has fingerprint "
                    + configured.secretFingerprint() + ", but " + file + " has " + stored.secretFingerprint()));
        }
        if (!stored.jurisdictions().equals(configured.jurisdictions())) {
            throw new IllegalArgumentException("topology_file lists the jurisdictions " + configured.jurisdictions()
                    + ", but " + file + " has " + stored.jurisdictions() + "; restore topology_file");
        }
    }

    /** Returns whether the file was intact at the start. */
    boolean wasPresent() {
        return wasPresent;
    }

    /** Blocks on the disk. After a failure, the next start tries again. */
    synchronized void writeIfMissing() {
        if (wasPresent || closed) {
            return;
        }
        try {
            DataDirectory.replaceFile(file, StrictJson.encodeIndented(Document.create(configured)));
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so the next start verifies the cluster secret again: {}", file, e.toString());
        }
    }

    /** Waits for a running write, so that none follows the release of the data directory. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private static Optional<Settings> readSettings(Path file) throws IOException {
        if (!PathChecks.isPresent(file)) {
            return Optional.empty();
        }
        String cause = "its checksum or format_version does not match";
        try {
            Document document = StrictJson.parseFile(file, Document.class);
            if (document.equals(Document.create(document.settings()))) {
                return Optional.of(document.settings());
            }
        } catch (InvalidJsonException e) {
            cause = e.getMessage();
        }
        LOG.warn("{} is damaged ({}), so the node verifies its cluster secret again", file, cause);
        return Optional.empty();
    }
}
