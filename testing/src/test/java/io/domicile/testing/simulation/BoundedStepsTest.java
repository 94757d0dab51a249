package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The work of one step of a shard's loop does not grow with the number of customers or log entries. */
class BoundedStepsTest {
    @TempDir
    private Path workDirectory;

    @Test
    void noStepVisitsAllCustomersOrEntries() throws IOException, ReflectiveOperationException {
        assertThat(runScenario(List.of(), Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void findsPlantedLoopAndLibraryCall() throws IOException, ReflectiveOperationException {
        List<Edit> edits = List.of(
                new Edit("core.replica.Purger", "count < STEP_OWNER_COUNT &&", ""),
                new Edit(
                        "core.OperatorCommands",
                        "store.getCustomerCount()",
                        "java.util.List.copyOf(java.util.Collections.nCopies((int) store.getCustomerCount(), 0)).size()"));
        assertThat(runScenario(edits, 2))
                .contains(
                        "during a restart at Purger.matchNextOwners",
                        "during creation at OperatorCommands.describeShard");
    }

    private String runScenario(List<Edit> edits, long phaseCount) throws IOException, ReflectiveOperationException {
        return MutatedProduct.createRunner(
                        ManyCustomersScenario.Runner.class, edits, workDirectory, StepInstrumentation::instrumentClass)
                .apply(phaseCount);
    }
}
