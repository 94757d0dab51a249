package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.runtime.Floors;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cases in which a leader's first change skips fewer versions than usual. */
class VersionOffsetTest {
    @Test
    void frozenCustomerKeepsVersionOfItsCopy() {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> getHeader(script).getPlacement().getResidence() == Residence.RESIDENCE_FROZEN);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            long frozenVersion = getHeader(script).getVersion();

            script.getNode(EU, 0).holdDown(false);
            script.abortMove(EU, attempt);

            assertThat(getHeader(script).getPlacement().getResidence()).isEqualTo(Residence.RESIDENCE_RESIDENT);
            assertThat(getHeader(script).getVersion()).isEqualTo(frozenVersion);
        });
    }

    @Test
    void customerWithExhaustedVersionsRefusesWritesButCanBeReadAndMoved() {
        FaultScript.run(script -> {
            long nextFloor = Floors.forIncarnation(1).version();
            installVersion(script, nextFloor - 10_000);
            assertThat(script.call(EU, script.createRehome(1)).hasPlacement()).isTrue();
            assertThat(script.call(EU, script.createRehome(0)).hasPlacement()).isTrue();

            Response response = script.await(script.startUnrecordedCall(script.createPut("key", "new")));

            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
            assertThat(getHeader(script).getVersion()).isLessThan(nextFloor);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    private static void installVersion(FaultScript script, long version) {
        script.runForMillis(1_000);
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            for (SimulatedShard shard : node.getShards()) {
                CustomerHeader header = shard.store.getHeader(script.customer.digest());
                if (header != null) {
                    CustomerHeader nextHeader = header.toBuilder()
                            .setSequence(header.getSequence() + 1)
                            .setCommitTime(header.getCommitTime() + 1)
                            .setVersion(version)
                            .build();
                    shard.execute(() -> shard.store.apply(script.customer.digest(), nextHeader, false, List.of()));
                }
            }
        }
        script.runForMillis(100);
    }

    private static CustomerHeader getHeader(FaultScript script) {
        return script.cluster.monitor.getTracker(script.customer).getLatestHeader(EU);
    }
}
