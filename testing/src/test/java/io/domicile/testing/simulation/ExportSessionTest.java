package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The pages of an export add up to one version of the customer. */
class ExportSessionTest {
    private static final String SESSIONS = "core.request.ExportSessions";
    private static final String EXPORT = "core.state.Export";

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("domicile.exportSeeds", 10));
    }

    static List<Edit> listPlantedBugs() {
        return List.of(
                new Edit(SESSIONS, "session.export().isComplete()", "session.export().isScanned()"),
                new Edit(
                        SESSIONS,
                        "setToken(random.nextLong())",
                        "setToken(previous.hasBase() ? previous.getToken() : random.nextLong())"),
                new Edit(SESSIONS, "cursor.hasBase() && !session.export().hasBase()", "false"),
                new Edit(SESSIONS, "if (endKey != null) {", "cursor.setBase(session.start()); if (endKey != null) {"),
                new Edit(EXPORT, "omitsSystemKeys = true;", ""));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void exportsOneVersionUnderWritesAndFaults(long seed) {
        assertThat(new ExportScenario.SeedRunner().apply(seed)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listPlantedBugs")
    void findsPlantedBug(Edit edit, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        LongFunction<String> runner =
                MutatedProduct.createRunner(ExportScenario.SeedRunner.class, List.of(edit), workDirectory);

        assertThat(listSeeds()
                        .mapToObj(runner)
                        .filter(failure -> !failure.isEmpty())
                        .findFirst())
                .get()
                .asString()
                .contains(ExportScenario.WRONG_RECORDS);
    }

    @Test
    void restartsAfterRecovery() {
        FaultScript.run(FaultScript.createSettings(256), script -> {
            script.write(EU, "document", "v".repeat(1_000));
            ByteString cursor = readPage(script, ByteString.EMPTY).getCursor();
            assertThat(readPage(script, cursor).getReopened()).isFalse();
            assertThat(readPage(script, cursor)).matches(page -> page.getReopened() && !page.getRestarted());

            script.runForMillis(300);
            List<SimulatedNode> nodes = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
            nodes.forEach(node -> node.holdDown(true));
            nodes.forEach(node -> node.replaceDevice(true));
            nodes.forEach(SimulatedNode::release);
            script.recoverJurisdiction(EU, () -> {});

            assertThat(readPage(script, cursor).getRestarted()).isTrue();
        });
    }

    @Test
    void refusesMalformedCursor() {
        FaultScript.run(script -> {
            Request request = ExportScenario.createPageRequest(script, ByteString.copyFrom(new byte[] {-1}));

            assertThat(script.await(script.askNode(script.getNode(EU, 0), request))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
        });
    }

    private static ExportPage readPage(FaultScript script, ByteString cursor) {
        return script.await(script.startUnrecordedCall(ExportScenario.createPageRequest(script, cursor)))
                .getScan()
                .getExportPage();
    }
}
