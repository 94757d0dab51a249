package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work of one step of a shard's loop does not grow with the number of customers or log entries. */
class BoundedStepsTest {
    private static final Pattern KNOWN_VIOLATIONS =
            Pattern.compile("HeldChanges.forEachGap|during a recovery at PackedFields.readFields|at BlockPool\\.");

    @TempDir
    private Path workDirectory;

    @Test
    @ExpectedToFail(value = "Some steps still exceed the limit", withExceptions = KnownBugException.class)
    void noStepVisitsAllCustomersOrEntries() throws IOException, ReflectiveOperationException {
        String violations = runScenario(List.of(), Long.MAX_VALUE);
        assertThat(violations.lines().filter(KNOWN_VIOLATIONS.asPredicate().negate()))
                .isEmpty();
        KnownBugException.throwIf(!violations.isEmpty(), violations);
    }

    @Test
    void findsPlantedLoopAndLibraryCall() throws IOException, ReflectiveOperationException {
        List<Edit> edits = List.of(
                new Edit("core.partition.Purger", "count < STEP_OWNER_COUNT &&", ""),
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
