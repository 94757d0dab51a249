package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

@Tag("planted-bugs")
class PlantedBugTest {
    private static PlantedBugSearch search;

    @BeforeAll
    static void runSearch(@TempDir Path workDirectory) throws IOException, InterruptedException, ExecutionException {
        search = new PlantedBugSearch(Runtime.getRuntime().availableProcessors(), workDirectory);
        search.plantBugs(List.of(PlantedBug.values()));
        search.findSeeds(PlantedBugSearch.COMMON_BUGS, RecordedSeeds.readSeeds());
    }

    @ParameterizedTest
    @FieldSource("io.domicile.testing.simulation.PlantedBugSearch#RARE_BUGS")
    void plantsRareBugInCurrentSource(PlantedBug bug) {
        assertThat(search.getErrors().get(bug)).as("error of %s", bug).isNull();
    }

    @ParameterizedTest
    @FieldSource("io.domicile.testing.simulation.PlantedBugSearch#COMMON_BUGS")
    void catchesPlantedBug(PlantedBug bug) {
        assertThat(search.getErrors().get(bug)).as("error of %s", bug).isNull();
        assertThat(search.getViolatingSeeds()).containsKey(bug);
    }
}
