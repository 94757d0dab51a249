package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.Rehome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home follows sustained traffic from one other region, and nothing else. */
class HomeFollowingTest {
    private static final long FOLLOW_MILLIS = ShardSettings.DEFAULT.homeFollowMillis();

    @Test
    void sustainedTrafficMovesTheHome() {
        FaultScript.run(script -> {
            SimulatedClient traveller = findRemoteClient(script);

            sendReads(script, List.of(traveller), FOLLOW_MILLIS - 5_000);
            assertThat(getHome(script)).isZero();

            sendReads(script, List.of(traveller), 7_000);
            assertThat(getHome(script)).isEqualTo(traveller.machine.region);
        });
    }

    /** The home's node fills last, so it keeps its groups. A re-home would be logged in the reserve of revocations and votes. */
    @Test
    void readsMoveNoHomeOnFullDisks() {
        FaultScript.run(script -> {
            for (SimulatedNode node : script.cluster.listNodes(EU).reversed()) {
                node.getDevice().disk.setCapacityBytes(0);
                script.runForMillis(1_000);
            }
            SimulatedClient traveller = findRemoteClient(script);

            sendReads(script, List.of(traveller), FOLLOW_MILLIS + 5_000);
            assertThat(getHome(script)).isZero();

            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            sendReads(script, List.of(traveller), FOLLOW_MILLIS + 5_000);
            assertThat(getHome(script)).isEqualTo(traveller.machine.region);
        });
    }

    @Test
    void pinnedCustomerStays() {
        FaultScript.run(script -> {
            script.call(
                    EU,
                    script.customer
                            .createRequest()
                            .setRehome(Rehome.newBuilder().setPinned(true))
                            .build());

            sendReads(script, List.of(findRemoteClient(script)), 2 * FOLLOW_MILLIS);

            assertThat(getHome(script)).isZero();
        });
    }

    @Test
    void customerUsedFromTwoRegionsStays() {
        FaultScript.run(script -> {
            sendReads(script, script.cluster.listClients(EU), 2 * FOLLOW_MILLIS);

            assertThat(getHome(script)).isZero();
        });
    }

    @Test
    void customerOfADeadRegionStays() {
        FaultScript.run(script -> {
            script.getNode(EU, 0).holdDown(true);

            sendReads(script, List.of(findRemoteClient(script)), 2 * FOLLOW_MILLIS);

            assertThat(getHome(script)).isZero();
        });
    }

    @Test
    void customerStaysWhileItsRegionTakesItsGroupsBack() {
        FaultScript.run(script -> {
            SimulatedNode home = FailbackTest.restartFirstRegion(script);
            FailbackTest.runUntilLeading(script, home, home, FaultScript.PARTITION_COUNT);
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).setLoad(100, 50));

            for (long endMillis = script.getNowMillis() + FOLLOW_MILLIS + 5_000; script.getNowMillis() < endMillis; ) {
                script.startCall(findRemoteClient(script), script.createGet("key"));
                FailbackTest.runUnderLoad(script, home, 500);
            }

            assertThat(script.countLedGroups(home)).isEqualTo(FaultScript.PARTITION_COUNT);
            assertThat(getHome(script)).isZero();
        });
    }

    private static SimulatedClient findRemoteClient(FaultScript script) {
        return script.cluster.listClients(EU).stream()
                .filter(client -> client.machine.region != 0)
                .findFirst()
                .orElseThrow();
    }

    private static void sendReads(FaultScript script, List<SimulatedClient> clients, long durationMillis) {
        long endMillis = script.getNowMillis() + durationMillis;
        while (script.getNowMillis() < endMillis) {
            for (SimulatedClient client : clients) {
                assertThat(script.await(script.startCall(client, script.createGet("key")))
                                .hasTransaction())
                        .isTrue();
            }
            script.runForMillis(500);
        }
    }

    private static int getHome(FaultScript script) {
        return script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getPlacement()
                .getHome();
    }
}
