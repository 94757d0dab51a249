package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.ManyCustomersScenario.callEach;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Digester;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code eu-3} has missed one write of every fourth customer, and merges four partitions of many pages over slow links. */
class MergeTest {
    private static final int PARTITION_COUNT = 4;
    private static final int CUSTOMER_COUNT = 1_600;
    private static final int CHANGED_COUNT = CUSTOMER_COUNT / 4;
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final ByteString VALUE = ByteString.copyFromUtf8("v".repeat(300));
    private static final ShardSettings SETTINGS =
            FaultScript.createSettings(4 << 10).withBufferBytes(32 << 10, 2_000);
    private static final Digester DIGESTER = new Digester(new byte[32]);

    private final List<Customer> customers = IntStream.range(0, CUSTOMER_COUNT)
            .mapToObj(index -> new Customer(index, "eu:" + index, DIGESTER.computeDigest("eu:" + index), EU))
            .toList();
    private final List<Customer> changedCustomers = customers.subList(0, CHANGED_COUNT);

    @Test
    void continuesAfterItsLinksWereSilent() {
        runDuringMerge(script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            script.cutLinks((from, to) -> from == replica.machine || to == replica.machine);
            script.runForMillis(2_000);
            script.healLinks();
            script.waitUntilSettled();

            assertThat(script.getCounter(replica, "merges_started"))
                    .isEqualTo(script.getCounter(replica, "merges_finished"));
        });
    }

    /** Region 0 leads the groups that have changed, so it is the one that lists. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eitherSurvivorCompletesIt(int lostRegion) {
        runDuringMerge(script -> {
            script.getNode(EU, lostRegion).holdDown(true);

            writeValues(script, customers.subList(CHANGED_COUNT, CHANGED_COUNT + 32));
        });
    }

    @Test
    void customersOfALostSecondSourceAreRequestedTogether() {
        ShardSettings settings = ShardSettings.DEFAULT.withBufferBytes(32 << 10, 2_000);
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), settings, script -> {
            SimulatedNode replica = missWrites(script, customers);
            replica.release();
            script.waitUntil(() -> script.getCounter(replica, "merges_started") > 0);
            script.getNode(EU, 1).holdDown(true);
            script.waitUntil(() -> script.getCounter(replica, "customers_copied") >= CUSTOMER_COUNT);

            // One per slot, and one more for each slot of the lost source.
            assertThat(script.getCounter(replica, "copy_requests_sent"))
                    .as("copy requests")
                    .isEqualTo(6);
        });
    }

    @Test
    void findsCustomersThatAreRequestedSingly(@TempDir Path workDirectory) throws Exception {
        PlantedBug.Edit bug = new PlantedBug.Edit("core.merge.MissingCustomers", "if (hasLostSource)", "if (false)");

        assertThatThrownBy(MutatedProduct.loadTestMethod(
                        getClass(), "customersOfALostSecondSourceAreRequestedTogether", workDirectory, bug))
                .hasMessageContaining("copy requests");
    }

    /** Creates all customers, and returns the replica that is down and has missed one write of each of {@code selected}. */
    private SimulatedNode missWrites(FaultScript script, List<Customer> selected) {
        customers.forEach(customer -> script.cluster.monitor.unmarkedDigests.add(customer.digest()));
        callEach(
                script,
                customers,
                customer -> customer.createRequest()
                        .setCreateCustomer(CreateCustomer.newBuilder()
                                .setCustomerId(customer.id())
                                .setHome(0)));
        SimulatedNode replica = script.getNode(EU, 2);
        script.runForMillis(500);
        replica.holdDown(false);
        writeValues(script, selected);
        // A leader keeps recent entries in memory until no follower has advanced for 1 s.
        script.runForMillis(1_500);
        return replica;
    }

    private void runDuringMerge(Consumer<FaultScript> steps) {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, PARTITION_COUNT), SETTINGS, script -> {
            SimulatedNode replica = missWrites(script, changedCustomers);
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    200_000, (from, to) -> from.jurisdiction == EU && to == replica.machine));
            replica.release();
            script.waitUntil(() -> script.getCounter(replica, "customers_copied") > CHANGED_COUNT / 8);
            assertThat(script.getCounter(replica, "customers_copied")).isLessThan(CHANGED_COUNT / 2);

            steps.accept(script);

            assertThat(changedCustomers)
                    .allMatch(customer -> replica.findShard(0)
                            .store
                            .getRecord(customer.digest(), KEY)
                            .getValue()
                            .equals(VALUE));
            assertThat(script.getCounter(replica, "copy_bytes_received")).isLessThan(2L * CHANGED_COUNT * VALUE.size());
        });
    }

    private static void writeValues(FaultScript script, List<Customer> selected) {
        Operation.Builder put = Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(KEY)
                .setValue(VALUE);
        callEach(
                script,
                selected,
                customer -> customer.createRequest()
                        .setTransaction(Transaction.newBuilder().addOperations(put)));
    }
}
