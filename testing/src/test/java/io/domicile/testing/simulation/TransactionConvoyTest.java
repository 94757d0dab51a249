package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A backlog of transactions on a few customers neither stops their progress nor starves other requests. */
class TransactionConvoyTest {
    @Test
    void commitsABacklogOfTransactionsThatLockTheSameCustomers() {
        TransferScript.run(transfers -> {
            List<Customer> customers = new ArrayList<>(transfers.script.neighbors);
            customers.add(transfers.payee);
            SplittableRandom random = new SplittableRandom(1);
            List<CompletableFuture<Outcome<TransactionResult>>> outcomes = new ArrayList<>();
            for (int count = 0; count < 1_000; count++) {
                Collections.shuffle(customers, random);
                CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
                transfers.coordinator.transactAcross(
                        List.copyOf(customers),
                        customers.stream()
                                .map(customer ->
                                        TransferScript.createAdd(customer, 0).build())
                                .toList(),
                        outcome::complete);
                outcomes.add(outcome);
            }

            List<Outcome<TransactionResult>> results =
                    outcomes.stream().map(transfers::await).toList();

            assertThat(results.stream()
                            .filter(outcome -> outcome.failure() == null)
                            .count())
                    .isGreaterThan(30);
            assertThat(results)
                    .map(Outcome::failure)
                    .filteredOn(Objects::nonNull)
                    .map(Failure::getCode)
                    .containsOnly(FailureCode.FAILURE_CODE_OVERLOADED);
        });
    }

    /** Each of many clients sends few transactions, so no client's own limits help. */
    @Test
    void returnsToItsRateAfterABurst() {
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);
        TransferScript.runWithNeighbors(topology, 20, ShardSettings.DEFAULT, transfers -> {
            List<SimulatedCoordinator> coordinators = new ArrayList<>();
            for (int count = 0; count < 80; count++) {
                transfers.script.runForMillis(1);
                coordinators.add(transfers.startCoordinator(EU));
            }
            SplittableRandom random = new SplittableRandom(1);
            sendTransactions(transfers, coordinators, random, 12, 4_000);
            sendTransactions(transfers, coordinators, random, 70, 15_000);

            assertThat(sendTransactions(transfers, coordinators, random, 70, 5_000))
                    .allMatch(outcome -> transfers.await(outcome).failure() == null);
        });
    }

    private static List<CompletableFuture<Outcome<TransactionResult>>> sendTransactions(
            TransferScript transfers,
            List<SimulatedCoordinator> coordinators,
            SplittableRandom random,
            int intervalMillis,
            int durationMillis) {
        List<Customer> customers = new ArrayList<>(transfers.script.neighbors);
        List<CompletableFuture<Outcome<TransactionResult>>> outcomes = new ArrayList<>();
        for (int count = 0; count < durationMillis / intervalMillis; count++) {
            Collections.shuffle(customers, random);
            List<Customer> selected = List.copyOf(customers.subList(0, 5));
            CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
            Draws.drawElement(random, coordinators)
                    .transactAcross(
                            selected,
                            selected.stream()
                                    .map(customer -> TransferScript.createAdd(customer, 0)
                                            .build())
                                    .toList(),
                            outcome::complete);
            outcomes.add(outcome);
            transfers.script.runForMillis(intervalMillis);
        }
        return outcomes;
    }

    @Test
    void servesAWriteBeforeTheWaitingPreparesOfManyClients() {
        TransferScript.run(transfers -> {
            List<SimulatedCoordinator> coordinators = new ArrayList<>();
            for (int count = 0; count < 20; count++) {
                transfers.script.runForMillis(1);
                coordinators.add(transfers.startCoordinator(EU));
            }
            List<CompletableFuture<Outcome<TransactionResult>>> payments = coordinators.stream()
                    .map(sender -> TransferScript.startPayment(sender, transfers.payer, transfers.payee, 1, ""))
                    .toList();
            transfers.script.waitUntil(
                    () -> payments.stream().filter(CompletableFuture::isDone).count() >= 2);

            Response write = transfers.call(EU, transfers.payer, TransferScript.createAdd(transfers.payer, 0));

            assertThat(write.hasFailure()).isFalse();
            assertThat(payments.stream().filter(CompletableFuture::isDone).count())
                    .isLessThan(10);
            payments.forEach(transfers::await);
            transfers.assertPaid(20);
        });
    }
}
