package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendingWriterTest {
    private static final int CHUNK_BYTES = 4_096;
    private static final int BORDER_BYTES_PER_SECOND = 10 * CHUNK_BYTES;
    private static final String VALUE = "v".repeat(CHUNK_BYTES);

    @Test
    void movesCustomerWhoseWriterAppendsAscendingKeysFasterThanTheBorder() {
        FaultScript.run(FaultScript.createSettings(CHUNK_BYTES), script -> {
            List<String> writtenKeys = new ArrayList<>();
            while (writtenKeys.size() < 50) {
                appendRecord(script, writtenKeys);
            }
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    BORDER_BYTES_PER_SECOND, (from, to) -> from.jurisdiction != to.jurisdiction));
            int attempt = script.startMove(EU, US);
            long startMillis = script.getNowMillis();
            while (script.cluster.monitor.getTracker(script.customer).getOwner() == EU) {
                assertThat(script.getNowMillis() - startMillis)
                        .as("time until the cutover")
                        .isLessThan(120_000);
                appendRecord(script, writtenKeys);
            }
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(writtenKeys).allMatch(key -> script.read(US, key).equals(VALUE));
        });
    }

    private static void appendRecord(FaultScript script, List<String> writtenKeys) {
        String key = "ledger/%09d".formatted(script.getNowMillis());
        if (script.call(EU, script.createPut(key, VALUE)).hasTransaction()) {
            writtenKeys.add(key);
        }
        script.runForMillis(40);
    }
}
