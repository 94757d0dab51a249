package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With correct clocks, no read returns a record after its deadline. */
class ExactDeadlineTest {
    private static final int RECORD_COUNT = 20;
    private static final int MAX_DELAY_MILLIS = 30;

    @Test
    @ExpectedToFail(value = "The median clock lags by the delay of a message", withExceptions = KnownBugException.class)
    void servesNoRecordOnceAllClocksShowItsDeadline() {
        FaultScript.run(script -> {
            List<Machine> machines = script.cluster.listMachines(EU);
            SimulatedNode leader = script.getNode(EU, 0);
            machines.forEach(machine ->
                    machine.clock.stepWallClock(leader.machine.clock.getWallMillis() - machine.clock.getWallMillis()));
            script.cluster.network.addNoise(EU, new SimulatedNetwork.Noise(0, 0, 1, MAX_DELAY_MILLIS));
            script.runForMillis(5_000);

            int lateCount = 0;
            for (int index = 0; index < RECORD_COUNT; index++) {
                String key = "token" + index;
                long deadlineMillis = leader.machine.clock.getWallMillis() + 1_000;
                Request put = script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_PUT, key)
                        .setValue(ByteString.copyFromUtf8("value"))
                        .setDeadlineMillis(deadlineMillis));
                assertThat(ExpirySteps.sendRequest(script, put)).matches(Response::hasTransaction);
                while (machines.stream().anyMatch(machine -> machine.clock.getWallMillis() <= deadlineMillis)) {
                    script.runForMillis(1);
                }

                Response read = script.await(script.askNode(leader, script.createGet(key)));

                assertThat(read).matches(Response::hasTransaction);
                lateCount += read.getTransaction().getResults(0).getValue().isEmpty() ? 0 : 1;
            }
            KnownBugException.throwIf(lateCount > 0, lateCount + " records were served after their deadlines");
        });
    }
}
