package io.domicile.cli.deploy;

import static io.domicile.cli.console.CommandException.requireArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.domicile.cli.console.CommandException;
import io.domicile.core.catalog.InitialPlacement;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.TopologyRules;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.RefusesNull;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator's description of a cluster: a {@link Topology} without generated ids, and with defaults.
 *
 * @param name starts the cluster id
 * @param shardCount event loops per node
 * @param maxNodesPerRegion the size to which a region is planned to grow; it determines the default partition count
 */
@RefusesNull
public record TopologyFile(
        @Nullable Integer formatVersion,
        @Nullable String name,
        @Nullable Integer shardCount,
        @Nullable Integer maxNodesPerRegion,
        @Nullable Integer partitionCount,
        List<JurisdictionEntry> jurisdictions,
        @Nullable List<Topology.Delay> emulatedDelays) {
    private static final int FORMAT_VERSION = 1;
    private static final int DEFAULT_PORT = 7100;
    private static final int DEFAULT_SHARD_COUNT = 4;
    private static final int MAX_SHARD_COUNT = 256;
    private static final int MAX_PARTITION_COUNT = 1 << 16;
    private static final int PARTITIONS_PER_SHARD_AT_MAX_SIZE = 2;
    private static final int DEFAULT_GROWTH_FACTOR = 3;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A jurisdiction and its regions. */
    public record JurisdictionEntry(String name, List<RegionEntry> regions) {}

    /** A region and its nodes. */
    public record RegionEntry(String name, List<NodeEntry> nodes) {}

    /** A node. {@code httpPort} and {@code borderPort} default to the two ports after {@code port}. */
    public record NodeEntry(
            String name,
            String host,
            @Nullable Integer port,
            @Nullable Integer httpPort,
            @Nullable Integer borderPort) {
        /** Applies the defaults. */
        public NodeAddress createAddress() {
            int firstPort = requireNonNullElse(port, DEFAULT_PORT);
            return new NodeAddress(
                    name,
                    host,
                    firstPort,
                    requireNonNullElse(borderPort, firstPort + 2),
                    requireNonNullElse(httpPort, firstPort + 1));
        }
    }

    /** Reads {@code file}, which may have comments, trailing commas and a byte order mark. */
    static TopologyFile read(Path file) throws IOException {
        JsonMapper mapper = JsonMapper.builder()
                .enable(
                        JsonReadFeature.ALLOW_JAVA_COMMENTS,
                        JsonReadFeature.ALLOW_YAML_COMMENTS,
                        JsonReadFeature.ALLOW_TRAILING_COMMA)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
        try {
            byte[] standardJson = mapper.writeValueAsBytes(mapper.readTree(Files.readAllBytes(file)));
            return StrictJson.parse(standardJson, TopologyFile.class);
        } catch (JsonProcessingException e) {
            throw CommandException.createInvalidArgument(
                    "%s, line %d: %s".formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()));
        } catch (InvalidJsonException e) {
            throw CommandException.createInvalidArgument(file + ": " + e.getMessage());
        }
    }

    /**
     * Applies the defaults and draws a new cluster id.
     *
     * @throws CommandException with the reason, if such a cluster could not keep the product's promises
     */
    public Topology createTopology() {
        requireFormatVersion();
        int shards = requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT);
        requireArgument(
                shards >= 1 && shards <= MAX_SHARD_COUNT,
                "shard_count must be from 1 to %d, not %d".formatted(MAX_SHARD_COUNT, shards));
        Topology topology;
        try {
            topology = new Topology(
                    createClusterId(),
                    choosePartitionCount(shards),
                    shards,
                    createJurisdictions(),
                    requireNonNullElse(emulatedDelays, List.of()));
        } catch (IllegalArgumentException e) {
            throw new CommandException(CommandException.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e);
        }
        TopologyRules.validateAddresses(List.of(), topology);
        TopologyRules.validateDelays(topology);
        return topology.withMaps(topology.jurisdictions().stream()
                .map(map -> InitialPlacement.placeReplicas(topology, map))
                .toList());
    }

    /** Returns the only jurisdiction of a file for {@code jurisdiction add}. Its node ids are not final. */
    Topology.Jurisdiction createAddedJurisdiction() {
        requireArgument(
                jurisdictions.size() == 1
                        && equals(new TopologyFile(formatVersion, null, null, null, null, jurisdictions, null)),
                "the file must list only the new jurisdiction; the other settings are those of the cluster");
        requireFormatVersion();
        return createJurisdictions().getFirst();
    }

    private void requireFormatVersion() {
        requireArgument(
                requireNonNullElse(formatVersion, FORMAT_VERSION) == FORMAT_VERSION,
                "format_version must be %d, not %d".formatted(FORMAT_VERSION, formatVersion));
    }

    /** The random part makes a node refuse the data of another cluster that was created from the same file. */
    private String createClusterId() {
        String prefix = requireNonNullElse(name, "domicile");
        requireArgument(
                prefix.matches("[a-z][a-z0-9-]{0,39}"),
                "name '" + prefix + "' must be at most 40 lowercase letters, digits and '-', and start with a letter");
        return prefix + "-" + HexFormat.of().toHexDigits(RANDOM.nextLong());
    }

    private int choosePartitionCount(int shards) {
        int largestRegionSize = jurisdictions.stream()
                .flatMap(jurisdiction -> jurisdiction.regions().stream())
                .mapToInt(region -> region.nodes().size())
                .reduce(1, Math::max);
        int plannedSize = requireNonNullElse(maxNodesPerRegion, DEFAULT_GROWTH_FACTOR * largestRegionSize);
        int maxPlannedSize = MAX_PARTITION_COUNT / PARTITIONS_PER_SHARD_AT_MAX_SIZE / shards;
        requireArgument(
                plannedSize >= largestRegionSize && plannedSize <= maxPlannedSize,
                "max_nodes_per_region must be from %d (the largest region) to %d, not %d"
                        .formatted(largestRegionSize, maxPlannedSize, plannedSize));
        int minCount = shards * largestRegionSize;
        int count = requireNonNullElse(partitionCount, PARTITIONS_PER_SHARD_AT_MAX_SIZE * shards * plannedSize);
        requireArgument(
                count >= minCount && count <= MAX_PARTITION_COUNT,
                "partition_count must be from %d (one per shard of the largest region) to %d, not %d"
                        .formatted(minCount, MAX_PARTITION_COUNT, count));
        return count;
    }

    private List<Topology.Jurisdiction> createJurisdictions() {
        List<Topology.Jurisdiction> result = new ArrayList<>();
        int nextNodeId = 0;
        for (JurisdictionEntry jurisdiction : jurisdictions) {
            List<Topology.Region> regions = new ArrayList<>();
            for (RegionEntry region : jurisdiction.regions()) {
                List<Topology.Node> nodes = new ArrayList<>();
                for (NodeEntry node : region.nodes()) {
                    nodes.add(node.createAddress().createNode(nextNodeId++));
                }
                regions.add(new Topology.Region(region.name(), List.copyOf(nodes)));
            }
            result.add(new Topology.Jurisdiction(jurisdiction.name(), List.copyOf(regions))
                    .withFeatures(FeatureState.createActive(FeatureSet.HIGHEST)));
        }
        return result;
    }
}
