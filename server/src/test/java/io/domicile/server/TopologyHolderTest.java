package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class TopologyHolderTest {
    private static Topology initial;
    private static Topology.Jurisdiction grownMap;

    @TempDir
    Path directory;

    @BeforeAll
    static void createTopology(@TempDir Path files) throws IOException {
        initial = new TestCluster(files).getTopology();
        grownMap = TestCluster.putNode(initial, new Topology.Node(9, "eu-1-1", "127.0.0.1", 0, 0, 0));
    }

    @Test
    void logsAnEditedAddressThatANewerMapOverrides() throws IOException {
        Topology readdressed =
                Addresses.applyOverrides(initial, Map.of("eu-1-0", new AddressOverride("localhost", 7, 8, 9)));
        Logger logger = (Logger) LoggerFactory.getLogger(TopologyHolder.class);
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        try (TopologyHolder holder = openHolder(readdressed)) {
            holder.installMap(grownMap).join();
            openHolder(readdressed).close();
        } finally {
            logger.detachAppender(events);
        }

        assertThat(events.list)
                .filteredOn(event -> event.getLevel() == Level.WARN)
                .map(ILoggingEvent::getFormattedMessage)
                .hasSize(1)
                .allSatisfy(message -> assertThat(message).contains("eu-1-0 at localhost", "has it at 127.0.0.1"));
    }

    @Test
    void storesARequiredLevelWithAFormatThatThePreviousLevelRefuses() throws IOException {
        Path file = directory.resolve("topology.json");
        try (TopologyHolder holder = openHolder(initial)) {
            holder.installMap(grownMap).join();
            assertThat(file).content().contains("\"format_version\":2").doesNotContain("features");
            holder.offerFeatures(new FeatureState(FeatureSet.HIGHEST, FeatureSet.NONE));
            // A newer map from after a recovery lacks the level.
            holder.installMap(TestCluster.removeNode(
                            holder.getTopology()
                                    .withMaps(List.of(
                                            grownMap, initial.jurisdictions().getLast())),
                            "eu-1-1"))
                    .join();
        }

        assertThat(file).content().contains("\"format_version\":5");
        assertThat(openHolder(initial)
                        .getTopology()
                        .jurisdictions()
                        .getFirst()
                        .features()
                        .required())
                .isEqualTo(FeatureSet.HIGHEST);
    }

    @Test
    void adoptsNoMapThatRequiresWhatTheNodeLacks() throws IOException {
        List<String> reasons = new ArrayList<>();
        try (TopologyHolder holder = openHolder(initial)) {
            holder.setUnsupportedListener(reasons::add);
            holder.offerFeatures(FeatureState.createActive(new FeatureSet(99, List.of())));
            holder.offerFeatures(FeatureState.createActive(new FeatureSet(1, List.of("uk"))));
        }

        assertThat(reasons)
                .satisfiesExactly(
                        reason -> assertThat(reason).contains("feature level 99", "install the release"),
                        reason -> assertThat(reason).contains("jurisdiction uk", "topology_file lacks"));
        assertThat(TopologyHolder.readStoredTopology(directory)).contains(initial);
    }

    @Test
    void refusesATopologyFileThatDropsOrReplacesAnAddedJurisdiction() throws IOException {
        openHolder(initial).close();
        openHolder(TestCluster.addJurisdiction(initial, "uk")).close();

        for (Topology configured : List.of(initial, TestCluster.addJurisdiction(initial, "ch"))) {
            assertThatThrownBy(() -> openHolder(configured)).hasMessageContainingAll("[uk]", "can only grow");
        }
    }

    @Test
    void mergesTheStoredMapsWithTheConfiguredOnesByVersion() throws IOException {
        try (TopologyHolder holder = openHolder(initial)) {
            holder.installMap(grownMap).join();
        }
        Topology configured = initial.withJurisdiction(TestCluster.removeNode(initial, "us-1-0"));

        assertThat(openHolder(configured).getTopology()).isEqualTo(configured.withJurisdiction(grownMap));
        assertThat(TopologyHolder.readStoredTopology(directory)).contains(configured.withJurisdiction(grownMap));
    }

    @Test
    void notifiesOncePerNewerMapWithPreparersFirst() throws IOException {
        List<String> events = new ArrayList<>();
        try (TopologyHolder holder = openHolder(initial)) {
            holder.addListener(
                    topology -> events.add("listener " + holder.getTopology().equals(topology)));
            holder.addPreparer(
                    topology -> events.add("preparer " + holder.getTopology().equals(topology)));

            holder.offerMaps(List.of(grownMap, grownMap, initial.jurisdictions().getFirst()));
        }

        assertThat(events).containsExactly("preparer false", "listener true");
    }

    @Test
    void keepsItsTopologyIfAMapConflictsOrCannotBeWritten() throws IOException {
        try (TopologyHolder holder = openHolder(initial)) {
            Topology.Node reusedId = new Topology.Node(0, "us-1-1", "127.0.0.1", 0, 0, 0);
            assertThatThrownBy(holder.installMap(TestCluster.putNode(initial, reusedId))::join)
                    .hasMessageContaining("reused");
            Files.createDirectory(directory.resolve("topology.json.tmp"));
            assertThatThrownBy(holder.installMap(grownMap)::join).hasCauseInstanceOf(IOException.class);

            assertThat(holder.getTopology()).isEqualTo(initial);
        }
    }

    @Test
    void ignoresOfferedMapsBeyondTheLimits() throws IOException {
        Topology.Jurisdiction foreignMap = initial.jurisdictions().getLast();
        try (TopologyHolder holder = openHolder(initial)) {
            holder.offerMaps(List.of(
                    TestCluster.putNode(initial, new Topology.Node(10, "us-1-1", "x".repeat(254), 1, 2, 3)),
                    new Topology.Jurisdiction("us", foreignMap.regions(), Long.MAX_VALUE, List.of()),
                    foreignMap.withRevokedUsers(IntStream.rangeClosed(0, Limits.MAX_REVOKED_USERS)
                            .mapToObj(index -> new Topology.User("us-1", "user-" + index))
                            .toList())));
            holder.installMap(grownMap).join();

            Topology.Jurisdiction adoptedMap =
                    holder.getTopology().jurisdictions().getLast();
            assertThat(adoptedMap.version()).isZero();
            assertThat(adoptedMap.revokedUsers().size()).isZero();
        }
    }

    @Test
    void stopsForGoodOnNewerMapWithoutItsNode() throws IOException {
        Topology grown = initial.withJurisdiction(grownMap);
        Topology.Jurisdiction restored = initial.jurisdictions().getFirst();
        AtomicBoolean isExcluded = new AtomicBoolean();
        try (TopologyHolder holder = new TopologyHolder(directory, grown, 9)) {
            holder.setExclusionListener(() -> isExcluded.set(true));
            holder.offerMaps(List.of(new Topology.Jurisdiction(
                    restored.name(), restored.regions(), MapRanges.getFirstVersion(1), restored.replicas())));
        }

        assertThat(isExcluded).isTrue();
        assertThatThrownBy(() -> new TopologyHolder(directory, grown, 9)).hasMessageContaining("was removed");
    }

    @Test
    void acceptsEditedAddressesButNoEditedPlacement() throws IOException {
        openHolder(initial);
        Topology readdressed =
                Addresses.applyOverrides(initial, Map.of("eu-2-0", new AddressOverride("localhost", 7, 8, 9)));
        assertThat(openHolder(readdressed).getTopology()).isEqualTo(readdressed);

        List<Topology.Jurisdiction> edited = List.of(
                new Topology.Jurisdiction("eu", grownMap.regions()),
                initial.jurisdictions().getLast());
        assertThatThrownBy(() -> openHolder(new Topology("test", 1, 1, edited, List.of())))
                .hasMessageContaining("list different nodes or replicas");
        assertThatThrownBy(() -> openHolder(new Topology("test", 2, 1, initial.jurisdictions(), List.of())))
                .hasMessageContaining("partition_count 2");
    }

    @Test
    void startsOnAFullDiskWithEditedAddressesButWithoutANewerMap() throws IOException {
        openHolder(initial);
        Path temporaryFile = Files.createSymbolicLink(directory.resolve("topology.json.tmp"), Path.of("/dev/full"));
        // A directory of an earlier release has no spare file, and a full volume has no space for one.
        Path spareFile = directory.resolve(TopologyHolder.SPARE_FILE_NAME);
        Files.delete(spareFile);
        Files.createSymbolicLink(spareFile, Path.of("/dev/full"));
        Topology readdressed =
                Addresses.applyOverrides(initial, Map.of("us-1-0", new AddressOverride("localhost", 7, 8, 9)));

        try (TopologyHolder holder = openHolder(readdressed.withJurisdiction(grownMap))) {
            assertThat(holder.getTopology()).isEqualTo(readdressed);

            Files.delete(temporaryFile);
            Files.delete(spareFile);
            holder.installMap(grownMap).join();
        }
        assertThat(TopologyHolder.readStoredTopology(directory)).contains(readdressed.withJurisdiction(grownMap));
    }

    @Test
    void adoptsMapsOnAFullDiskInItsExistingFiles() throws IOException {
        try (TopologyHolder holder = openHolder(initial)) {
            Files.createSymbolicLink(directory.resolve("topology.json.tmp"), Path.of("/dev/full"));
            Map<Object, Long> initialSizes = readSizesByInode();
            Topology expected = initial;
            for (int index = 1; index <= 3; index++) {
                Topology.Jurisdiction map = TestCluster.putNode(
                        expected, new Topology.Node(8 + index, "eu-1-" + index, "127.0.0.1", 0, 0, 0));
                expected = expected.withJurisdiction(map);

                holder.installMap(map).join();

                assertThat(TopologyHolder.readStoredTopology(directory)).contains(expected);
                assertThat(readSizesByInode())
                        .containsOnlyKeys(initialSizes.keySet())
                        .allSatisfy((inode, sizeBytes) ->
                                assertThat(sizeBytes).isGreaterThanOrEqualTo(initialSizes.get(inode)));
            }
        }
    }

    private Map<Object, Long> readSizesByInode() throws IOException {
        Map<Object, Long> sizes = new HashMap<>();
        try (var files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                sizes.put(Files.getAttribute(file, "unix:ino"), Files.size(file));
            }
        }
        return sizes;
    }

    @Test
    void refusesAnotherFormatVersionAndADamagedFile() throws IOException {
        Files.writeString(directory.resolve("topology.json"), "{\"format_version\":6, \"maps\": []}");
        assertThatThrownBy(() -> openHolder(initial)).hasMessageContaining("has format_version 6");

        Files.writeString(directory.resolve("topology.json"), "{\"format_ver");
        assertThatThrownBy(() -> openHolder(initial)).hasMessageContaining("is damaged");
    }

    @Test
    void opensAFileOfFormatVersion1() throws IOException {
        openHolder(initial).close();
        Path file = directory.resolve("topology.json");
        Files.writeString(file, Files.readString(file).replaceFirst("\"format_version\":\\d+", "\"format_version\":1"));

        assertThat(TopologyHolder.readStoredTopology(directory)).contains(initial);
    }

    @Test
    void refusesEveryFlippedBit() throws IOException {
        openHolder(initial).close();
        assertThat(TopologyHolder.readStoredTopology(directory)).contains(initial);
        Path file = directory.resolve("topology.json");
        byte[] bytes = Files.readAllBytes(file);
        for (int offset = 0; offset < bytes.length; offset++) {
            byte[] damaged = bytes.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            assertThatThrownBy(() -> TopologyHolder.readStoredTopology(directory))
                    .as("offset %d", offset)
                    .isInstanceOf(IOException.class);
        }
    }

    private TopologyHolder openHolder(Topology configured) throws IOException {
        return new TopologyHolder(directory, configured, 0);
    }
}
