package io.domicile.testing.simulation;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Properties;

/** The file with the seed that last revealed each planted bug. An outdated or missing entry costs only time. */
final class RecordedSeeds {
    private static final Path FILE =
            Path.of(System.getProperty("domicile.home"), "testing/planted-bug-seeds.properties");

    private RecordedSeeds() {}

    static Map<PlantedBug, Long> readSeeds() throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(FILE)) {
            properties.load(reader);
        }
        Map<PlantedBug, Long> seeds = new EnumMap<>(PlantedBug.class);
        for (PlantedBug bug : PlantedBug.values()) {
            if (properties.containsKey(bug.name())) {
                seeds.put(bug, Long.parseLong(properties.getProperty(bug.name())));
            }
        }
        return seeds;
    }

    /** Replaces the entries of the bugs in {@code newSeeds}, and keeps the others. */
    static void updateSeeds(Map<PlantedBug, Long> newSeeds) throws IOException {
        Map<PlantedBug, Long> seeds = readSeeds();
        seeds.putAll(newSeeds);
        StringBuilder text = new StringBuilder("# Written by `bin/simulate planted-bugs --record`.\n");
        seeds.forEach((bug, seed) -> text.append(bug + "=" + seed + "\n"));
        Files.writeString(FILE, text);
    }
}
