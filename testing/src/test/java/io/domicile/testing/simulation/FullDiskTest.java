package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With one full disk writes continue. With two they are refused at once, and reads continue. */
class FullDiskTest {
    /** A probe, a redirect and one attempt. */
    private static final int MAX_REFUSAL_MILLIS = 100;

    @ParameterizedTest
    @CsvSource({"1, 2, 0", "0, 1, 0", "1, 2, 3000", "0, 1, 3000", "1, 0, 3000"})
    void twoFullDisksRefuseWritesAtOnce(int firstRegion, int secondRegion, int gapMillis) {
        FaultScript.run(script -> {
            List<CompletableFuture<Response>> writes = new ArrayList<>();
            setFull(script, firstRegion, true);
            startWrites(script, gapMillis, writes);
            setFull(script, secondRegion, true);
            startWrites(script, 200, writes);
            assertThat(writes.stream().map(script::await))
                    .as("writes in flight while the disks fill")
                    .allMatch(response -> response.hasTransaction() || isRefusal(response));

            checkRefusalsAndReads(script);
            assertThat(script.cluster.listNodes(EU)).allMatch(node -> script.getCounter(node, "commit_timeouts") == 0);

            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.crash(true);
                script.runForMillis(4_000);
            }
            checkRefusalsAndReads(script);

            setFull(script, firstRegion, false);
            script.runForMillis(1_000);
            script.write(EU, "key", "new");
        });
    }

    @Test
    void statusAndLogNameAShardThatLacksSpace() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 1);
            List<String> lines = new ArrayList<>();
            LogCapture.runCapturing(lines::add, () -> {
                setFull(script, 1, true);
                startWrites(script, 3_000, new ArrayList<>());
            });

            assertThat(node.findShard(0).getStatus().getDiskFull()).isTrue();
            assertThat(lines)
                    .filteredOn(line -> line.contains("too little free space"))
                    .hasSameSizeAs(node.getShards());

            setFull(script, 1, false);
            script.waitUntil(() -> !node.findShard(0).getStatus().getDiskFull());
        });
    }

    @Test
    void storedResultIsReplayedWithTwoFullDisks() {
        FaultScript.run(script -> {
            Request request = script.createPut("key", "new").toBuilder()
                    .setIdempotencyKey(ByteString.copyFromUtf8("payment"))
                    .build();
            Response first = script.call(EU, request);
            setFull(script, 1, true);
            setFull(script, 2, true);
            script.runForMillis(3_000);

            assertThat(script.call(EU, script.createPut("key", "refused"))).matches(FullDiskTest::isRefusal);
            assertThat(script.call(EU, request).getTransaction().getVersion())
                    .isPositive()
                    .isEqualTo(first.getTransaction().getVersion());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneFullDiskFailsNoWrite(int region) {
        FaultScript.run(script -> {
            List<CompletableFuture<Response>> writes = new ArrayList<>();
            setFull(script, region, true);
            startWrites(script, 3_000, writes);

            assertThat(writes.stream().map(script::await)).allMatch(Response::hasTransaction);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000})
    void readsContinueWithOneFullDiskAndOneNodeDown(int gapMillis) {
        FaultScript.run(script -> {
            setFull(script, 1, true);
            startWrites(script, gapMillis, new ArrayList<>());
            script.getNode(EU, 2).holdDown(true);
            startWrites(script, 1_000, new ArrayList<>());

            for (int count = 0; count < 20; count++) {
                script.runForMillis(300);
                assertThat(script.read(EU, "key")).isEqualTo("old");
            }
            assertThat(script.getCounter(script.getNode(EU, 0), "commit_timeouts"))
                    .isZero();
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "0, 2", "1, 0"})
    void oneFullDiskAndOneNodeDownRefuseWritesAtOnce(int fullRegion, int stoppedRegion) {
        FaultScript.run(script -> {
            script.getNode(EU, stoppedRegion).holdDown(true);
            script.write(EU, "key", "old");
            setFull(script, fullRegion, true);
            script.runForMillis(5_000);

            checkRefusalsAndReads(script);

            script.getNode(EU, stoppedRegion).release();
            script.runForMillis(3_000);
            script.write(EU, "key", "new");
        });
    }

    private static void checkRefusalsAndReads(FaultScript script) {
        for (int count = 0; count < 20; count++) {
            script.runForMillis(300);
            long startMillis = script.getNowMillis();
            assertThat(script.call(EU, script.createPut("key", "refused"))).matches(FullDiskTest::isRefusal);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.getNowMillis() - startMillis).isLessThan(2 * MAX_REFUSAL_MILLIS);
        }
    }

    private static boolean isRefusal(Response response) {
        return response.getFailure().getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE
                && response.getFailure().getDetail().equals("too few replicas have free disk space");
    }

    /** Starts a write every 20 ms. */
    private static void startWrites(FaultScript script, int durationMillis, List<CompletableFuture<Response>> writes) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
            writes.add(script.startCall(
                    script.cluster.listClients(EU).getFirst(),
                    script.createPut("other" + writes.size(), "x".repeat(100))));
            script.runForMillis(20);
        }
    }

    private static void setFull(FaultScript script, int region, boolean full) {
        script.getNode(EU, region).getDevice().disk.setCapacityBytes(full ? 0 : Long.MAX_VALUE);
    }
}
