package io.domicile.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.TopologyRules;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.disk.PathChecks;
import io.domicile.storage.disk.SpaceErrors;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current topology of the process. Only its revocations apply before a newer map is durable. Thread-safe. */
public final class TopologyHolder implements TopologySource, AutoCloseable {
    public static final String FILE_NAME = "topology.json";
    public static final String SPARE_FILE_NAME = "topology.spare";
    public static final String PREVIOUS_FILE_NAME = "topology.previous";

    /** Room for six replicas of a partition in one map. A map lists none before its first edit. */
    private static final int PADDING_BYTES_PER_PARTITION = 512;

    /**
     * Version 2 adds the optional former names of regions. The file's version is this plus the required feature level, so
     * a release below that level stops before it opens a log.
     */
    private static final int FORMAT_VERSION = 2;

    /** The catalog agent and other nodes offer a dropped map again. */
    private static final int MAX_WAITING_MAPS = 32;

    private static final Logger LOG = LoggerFactory.getLogger(TopologyHolder.class);

    /** One changed digit is still a valid map, by which the node would erase replicas and inform its peers. */
    record StoredTopology(int formatVersion, long checksum, Topology topology) {}

    private final Path file;
    private final TopologyFileWriter fileWriter;
    private final int nodeId;
    private final List<Consumer<Topology>> preparers = new CopyOnWriteArrayList<>();
    private final List<Consumer<Topology>> listeners = new CopyOnWriteArrayList<>();
    private final ExecutorService writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_MAPS),
            Thread.ofPlatform().name("topology").daemon().factory());
    private final List<Runnable> revocationListeners = new CopyOnWriteArrayList<>();
    private volatile Topology current;
    private volatile Runnable exclusionListener = () -> {};
    private volatile Consumer<String> unsupportedListener = _ -> {};
    private volatile BooleanSupplier trustCheck = () -> false;

    /** Includes the maps that are not durable yet, so that a full or hung disk delays no revocation. */
    private volatile Topology newest;

    /** Merges {@code configured} with the topology that is stored in the locked {@code dataDirectory}. */
    TopologyHolder(Path dataDirectory, Topology configured, int nodeId) throws IOException {
        this.file = dataDirectory.resolve(FILE_NAME);
        this.fileWriter = new TopologyFileWriter(dataDirectory);
        this.nodeId = nodeId;
        Optional<Topology> stored = readStoredTopology(dataDirectory);
        current = mergeAtStart(configured, stored.orElse(configured));
        requireNotRemoved(current, nodeId);
        requireSupported(current);
        newest = current;
        Addresses.describeConflict(configured.getNode(nodeId), current).ifPresent(LOG::warn);
        if (!stored.equals(Optional.of(current)) || !fileWriter.hasSpareFile()) {
            try {
                writeFile(current);
            } catch (IOException e) {
                if (stored.isEmpty() || !SpaceErrors.isOutOfSpace(e)) {
                    throw e;
                }
                LOG.warn("The disk is too full to write {}, so the node starts with the stored map versions", file);
                current = revertNewerMaps(current, stored.get());
            }
        }
    }

    /** Keeps changed addresses, which need not be durable. Other nodes offer the newer maps again. */
    private static Topology revertNewerMaps(Topology merged, Topology stored) {
        List<Topology.Jurisdiction> maps = merged.jurisdictions().stream()
                .map(map -> stored.findJurisdiction(map.name())
                        .filter(storedMap -> storedMap.version() < map.version()
                                || !storedMap.features().includes(map.features()))
                        .orElse(map))
                .toList();
        return merged.withMaps(maps);
    }

    private void requireSupported(Topology topology) {
        FeatureSet supported = FeatureSet.getSupported(topology);
        FeatureSet required = getOwnMap(topology).features().required();
        if (!supported.includes(required)) {
            String reason = "the cluster requires " + supported.describeLack(required)
                    + (supported.level() < required.level()
                            ? ", but this release supports only level " + supported.level()
                                    + "; install the release of the other nodes"
                            : ", which topology_file lacks; install the files that 'jurisdiction add' has written");
            unsupportedListener.accept(reason);
            throw new IllegalArgumentException(reason);
        }
    }

    private Topology.Jurisdiction getOwnMap(Topology topology) {
        return topology.locateNode(nodeId).jurisdiction();
    }

    static void requireNotRemoved(Topology topology, int nodeId) {
        Topology.Node node = topology.getNode(nodeId);
        if (node.state() == Topology.NodeState.REMOVED) {
            throw new IllegalArgumentException(describeRemoval(node));
        }
    }

    static String describeRemoval(Topology.Node node) {
        return "node " + node.name() + " was removed from the cluster and cannot run again; to reuse the machine, add"
                + " it under a new name with an empty data directory";
    }

    static String describeExclusion(Topology.Node node) {
        return "the map after a 'region recover' lacks this node, so " + describeRemoval(node);
    }

    @Override
    public Topology getTopology() {
        return current;
    }

    /** Unlike {@link #getTopology}, the result may not be durable. */
    Topology getNewestTopology() {
        return newest;
    }

    @Override
    public boolean isRevoked(Identity peer) {
        return peer.isRevoked(newest);
    }

    @Override
    public boolean hasTrustedReplica() {
        return trustCheck.getAsBoolean();
    }

    /** Sets the implementation of {@link #hasTrustedReplica}. */
    void setTrustCheck(BooleanSupplier check) {
        trustCheck = check;
    }

    /** Calls {@code listener} whenever {@link #isRevoked} may hold for further certificates. */
    void addRevocationListener(Runnable listener) {
        revocationListeners.add(listener);
    }

    /** Calls {@code preparer} with each durable topology, before {@link #getTopology} returns it. */
    void addPreparer(Consumer<Topology> preparer) {
        preparers.add(preparer);
    }

    /** Sets the action for a newer map that lacks this node, which a recovery has therefore given up. */
    void setExclusionListener(Runnable listener) {
        exclusionListener = listener;
    }

    /** Sets the action for a required feature that this node lacks. It receives the reason. */
    void setUnsupportedListener(Consumer<String> listener) {
        unsupportedListener = listener;
    }

    /** Calls {@code listener} with each new topology, once {@link #getTopology} returns it. */
    void addListener(Consumer<Topology> listener) {
        listeners.add(listener);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // adoptMap logs its failures.
    public void offerMaps(List<Topology.Jurisdiction> maps) {
        for (Topology.Jurisdiction map : maps) {
            try {
                TopologyRules.validateLimits(newest, map);
            } catch (RuntimeException e) {
                LOG.error("Ignored version {} of an offered map: {}", map.version(), e.toString());
                continue;
            }
            installMap(map);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // adoptMap logs its failures.
    public void offerFeatures(FeatureState features) {
        Topology.Jurisdiction map = getOwnMap(current);
        if (!map.features().includes(features)) {
            installMap(map.withFeatures(features));
        }
    }

    /** Completes once {@link #getTopology} has at least the version of {@code map}. */
    CompletableFuture<Void> installMap(Topology.Jurisdiction map) {
        try {
            applyRevocations(map);
            return CompletableFuture.runAsync(() -> adoptMap(map), writer);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Like {@link #installMap}, for a source that may supply only the map of this node's jurisdiction. */
    CompletableFuture<Void> installOwnMap(Topology.Jurisdiction map) {
        return map.name().equals(current.locateNode(nodeId).jurisdiction().name())
                ? installMap(map)
                : CompletableFuture.failedFuture(
                        new IllegalArgumentException("the map is that of jurisdiction " + map.name()));
    }

    /** Completes once this node durably refuses {@code users}. The map keeps its version. */
    CompletableFuture<Void> revokeUsers(List<Topology.User> users) {
        return installMap(current.locateNode(nodeId).jurisdiction().withRevokedUsers(users));
    }

    /** Waits for a running write, so that none follows the release of the data directory. */
    @Override
    public void close() {
        writer.close();
    }

    private synchronized void applyRevocations(Topology.Jurisdiction map) {
        try {
            newest = newest.withJurisdiction(map);
        } catch (RuntimeException malformed) {
            // adoptMap fails in the same way, and reports it.
            return;
        }
        revocationListeners.forEach(Runnable::run);
    }

    private void adoptMap(Topology.Jurisdiction map) {
        Topology merged;
        try {
            merged = current.withJurisdiction(map);
            if (merged.equals(current)) {
                return;
            }
            String nodeName = current.getNode(nodeId).name();
            if (merged.findNode(nodeId)
                    .filter(node -> node.name().equals(nodeName))
                    .isEmpty()) {
                exclusionListener.run();
                // The stored removal prevents every later start, at which the node might not reach the newer map.
                writeFile(current.withJurisdiction(MapEdits.markRemoved(current, nodeName)));
                throw new IllegalArgumentException("it lacks node " + nodeName + " with id " + nodeId);
            }
            requireSupported(merged);
            writeFile(merged);
        } catch (IOException | RuntimeException e) {
            LOG.error("Cannot adopt version {} of a map: {}", map.version(), e.toString());
            throw new CompletionException(e);
        }
        LOG.info(
                "Adopted version {} of the map of {}, with {} revoked users",
                map.version(),
                map.name(),
                map.revokedUsers().size());
        preparers.forEach(preparer -> preparer.accept(merged));
        current = merged;
        listeners.forEach(listener -> listener.accept(merged));
    }

    /** At equal versions, the configured file may change addresses. Any other edit would move data without its logs. */
    private Topology mergeAtStart(Topology configured, Topology stored) {
        if (stored.partitionCount() != configured.partitionCount()) {
            throw new IllegalArgumentException("topology_file has partition_count " + configured.partitionCount()
                    + ", but the data directory was created with " + stored.partitionCount());
        }
        List<String> added = configured.addedJurisdictions();
        if (!added.stream().limit(stored.addedJurisdictions().size()).toList().equals(stored.addedJurisdictions())) {
            throw new IllegalArgumentException("topology_file adds the jurisdictions " + added + ", but " + file
                    + " has " + stored.addedJurisdictions()
                    + "; the list can only grow, so install the files that 'jurisdiction add' has written");
        }
        Topology merged = configured;
        for (Topology.Jurisdiction map : stored.jurisdictions()) {
            Topology.Jurisdiction configuredMap = configured
                    .findJurisdiction(map.name())
                    .orElseThrow(() -> new IllegalArgumentException(
                            "topology_file lacks jurisdiction " + map.name() + ", which is in " + file));
            if (configuredMap.version() == map.version() && !Addresses.hasSameNodesAndReplicas(configuredMap, map)) {
                throw new IllegalArgumentException("topology_file and " + file + " list different nodes or replicas"
                        + " in version " + map.version() + " of jurisdiction " + map.name()
                        + "; restore topology_file, and change the cluster with 'domicile node'");
            }
            merged = merged.withJurisdiction(map);
        }
        return merged;
    }

    /** Returns the newest topology that the node of {@code dataDirectory} has adopted. It takes no lock. */
    public static Optional<Topology> readStoredTopology(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!PathChecks.isPresent(file)) {
            return Optional.empty();
        }
        try {
            // Read first, because another version may have other fields.
            JsonNode document = StrictJson.parseFile(file, JsonNode.class);
            JsonNode version = document.path("format_version");
            int maxVersion = FORMAT_VERSION + FeatureSet.HIGHEST.level();
            if (version.asInt() < 1 || version.asInt() > maxVersion) {
                throw new IOException(file + " has format_version " + version + ", but this release reads only 1 to "
                        + maxVersion + "; after 'upgrade finalize' there is no way back to an earlier release");
            }
            if (document.path("checksum").asLong() != computeChecksum(document.path("topology"))) {
                throw new IOException(describeDamage(file, "its checksum does not match"));
            }
            Topology topology = StrictJson.parseFile(file, StoredTopology.class).topology();
            if (topology.jurisdictions().stream().allMatch(map -> version.asInt() > computeFormatVersion(map))) {
                throw new IOException(describeDamage(file, "its format_version exceeds its feature level"));
            }
            return Optional.of(topology);
        } catch (InvalidJsonException e) {
            throw new IOException(describeDamage(file, String.valueOf(e.getMessage())), e);
        }
    }

    private static int computeFormatVersion(Topology.Jurisdiction ownMap) {
        return FORMAT_VERSION + ownMap.features().required().level();
    }

    private static String describeDamage(Path file, String cause) {
        return file + " is damaged (" + cause + "); replace it with the same file of another node";
    }

    /** A value and the JSON tree of its encoding have the same checksum. */
    static long computeChecksum(Object value) {
        CRC32C checksum = new CRC32C();
        checksum.update(StrictJson.encode(value));
        return checksum.getValue();
    }

    private void writeFile(Topology topology) throws IOException {
        int formatVersion = computeFormatVersion(getOwnMap(topology));
        String json = new String(
                StrictJson.encode(new StoredTopology(formatVersion, computeChecksum(topology), topology)),
                StandardCharsets.UTF_8);
        int partitionCount =
                topology.partitionCount() * topology.jurisdictions().size();
        fileWriter.writeDocument(json, json.length() + partitionCount * PADDING_BYTES_PER_PARTITION);
    }
}
