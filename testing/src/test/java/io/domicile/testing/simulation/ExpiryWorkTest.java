package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scan that arrives while many records expire costs the shard little, so that such scans cannot stall the expiry. */
class ExpiryWorkTest {
    private static final int SCAN_COUNT = 100;

    /** A scan looks 64 keys up in a pending change, whose 128 mutations each lookup visits up to twice. */
    private static final long MAX_ELEMENTS_PER_SCAN = 20_000;

    /** Returns the number of elements that the shards visit until its argument's number of scans have been answered. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long scanCount) {
            long[] elementCount = {0};
            FaultScript.run(script -> elementCount[0] = countElementsDuringExpiry(script, scanCount));
            return Long.toString(elementCount[0]);
        }
    }

    @Test
    void arrivingScansVisitFewElements(@TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        LongFunction<String> runner = MutatedProduct.createRunner(
                Runner.class, List.of(), workDirectory, StepInstrumentation::instrumentClass);

        long extraCount = Long.parseLong(runner.apply(1 + SCAN_COUNT)) - Long.parseLong(runner.apply(1));

        assertThat(extraCount / SCAN_COUNT).isLessThan(MAX_ELEMENTS_PER_SCAN);
    }

    /** The scans start at the greatest key, which the sweeper reaches last. */
    private static long countElementsDuringExpiry(FaultScript script, long scanCount) {
        long deadlineMillis = ExpirySteps.getWallMillis(script) + 8_000;
        ExpirySteps.putRecords(script, 40, "value", deadlineMillis);
        script.waitUntil(() -> script.sumCounters(EU, "records_expired") > 0);
        Request.Builder scan = ExpirySteps.createScan(script, "token").toBuilder();
        scan.getScanBuilder().setReverse(true);
        long initialCount = StepWork.getTotalElementCount();

        List<CompletableFuture<Response>> responses = new ArrayList<>();
        while (responses.size() < scanCount) {
            responses.add(script.askNode(script.getNode(EU, 0), scan.build()));
        }

        assertThat(responses).allMatch(response -> script.await(response).hasScan());
        return StepWork.getTotalElementCount() - initialCount;
    }
}
