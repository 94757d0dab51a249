package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TransactionResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeds a jurisdiction at a random time amid keyed transfers, purges, holds, moves and absences of its agent. Each amount is another
 * power of two, so a balance shows which transfers its customer has.
 */
class RandomSeedTest {
    private static final int NEIGHBOR_COUNT = 7;
    private static final int TRANSFER_COUNT = 24;
    private static final long OPENING_BALANCE = 1L << (TRANSFER_COUNT + 2);
    private static final int FEED_RETENTION_SECONDS = 8;

    private record Transfer(Customer payer, Customer payee, long amount) {}

    private final List<Transfer> transfers = new ArrayList<>();
    private final Map<Customer, Long> openingBalances = new HashMap<>();

    /** {@code -Ddomicile.seedCount} raises the number. */
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("domicile.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesOnlyWholeTransfersAndRepeatsNone(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        BackupScript.run(1, FEED_RETENTION_SECONDS, NEIGHBOR_COUNT, backups -> {
            for (Customer customer : backups.script.neighbors) {
                backups.transfers.call(EU, customer, TransferScript.createAdd(customer, OPENING_BALANCE));
                openingBalances.put(customer, backups.transfers.readBalance(customer));
            }
            long firstTime = backups.waitForRestorePoint(EU);
            runWorkload(backups, random);
            long lastTime = backups.waitForRestorePoint(EU);

            backups.restoreJurisdiction(EU, random.nextLong(firstTime, lastTime));

            Map<Customer, List<Transfer>> served = checkWholeTransfers(backups);
            List<Transfer> repeated = transfers.stream()
                    .filter(transfer -> Stream.of(transfer.payer, transfer.payee)
                            .allMatch(party -> served.containsKey(party)
                                    && backups.transfers.findBalance(EU, party).isPresent()))
                    .toList();
            repeated.forEach(transfer -> backups.transfers.await(startTransfer(backups, transfer)));
            Map<Customer, List<Transfer>> afterRepeats = checkWholeTransfers(backups);
            assertThat(repeated)
                    .allSatisfy(transfer ->
                            assertThat(afterRepeats.get(transfer.payer)).contains(transfer));
        });
    }

    private void runWorkload(BackupScript backups, SplittableRandom random) {
        FaultScript script = backups.script;
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int index = 0; index < TRANSFER_COUNT; index++) {
            List<Customer> residents = script.neighbors.stream()
                    .filter(customer -> findOwner(script, customer) == EU)
                    .collect(Collectors.toList());
            if (residents.size() >= 2) {
                Customer payer = residents.remove(random.nextInt(residents.size()));
                transfers.add(new Transfer(payer, drawElement(random, residents), 1L << index));
                calls.add(startTransfer(backups, transfers.getLast()));
            }
            if (drawChance(random, 0.25)) {
                Customer customer = drawElement(random, script.neighbors);
                int owner = findOwner(script, customer);
                calls.add(script.startUnrecordedCall(owner, drawCommand(random, customer, owner)));
            }
            if (drawChance(random, 0.04)) {
                backups.getAgent(EU).stop(random.nextBoolean());
                script.runForMillis(random.nextInt(3_000 * FEED_RETENTION_SECONDS));
            } else if (drawChance(random, 0.3)) {
                backups.getAgent(EU).start();
            }
            script.runForMillis(random.nextInt(1_500));
        }
        backups.getAgent(EU).start();
        calls.forEach(backups.transfers::await);
        script.waitUntilSettled();
    }

    private static Request drawCommand(SplittableRandom random, Customer customer, int owner) {
        Request.Builder purge = TransferScript.createMove(customer, Scenario.JURISDICTIONS.get(owner));
        purge.getStartMoveBuilder().setPurge(true);
        Request.Builder move = TransferScript.createMove(customer, Scenario.JURISDICTIONS.get(owner == EU ? US : EU));
        Request.Builder hold =
                customer.createRequest().setPutHold(LegalHold.newBuilder().setName("case"));
        return drawElement(random, List.of(purge, purge, move, move, hold)).build();
    }

    /** Returns the transfers that each served customer has. */
    private Map<Customer, List<Transfer>> checkWholeTransfers(BackupScript backups) {
        Map<Customer, List<Transfer>> served = new HashMap<>();
        for (Customer customer : backups.script.neighbors) {
            Stream.of(EU, US)
                    .map(jurisdiction -> backups.transfers.findBalance(jurisdiction, customer))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .ifPresent(balance -> served.put(customer, decodeBalance(customer, balance)));
        }
        assertThat(transfers)
                .filteredOn(transfer -> served.containsKey(transfer.payer) && served.containsKey(transfer.payee))
                .allSatisfy(transfer -> assertThat(served.get(transfer.payer).contains(transfer))
                        .as("the payer has %s exactly if the payee has it", transfer)
                        .isEqualTo(served.get(transfer.payee).contains(transfer)));
        return served;
    }

    private List<Transfer> decodeBalance(Customer customer, long balance) {
        List<Transfer> applied = new ArrayList<>();
        long remainder = balance - openingBalances.get(customer);
        for (Transfer transfer : transfers) {
            boolean isPayer = transfer.payer.equals(customer);
            if ((isPayer || transfer.payee.equals(customer)) && (remainder & transfer.amount) != 0) {
                applied.add(transfer);
                remainder += isPayer ? transfer.amount : -transfer.amount;
            }
        }
        assertThat(remainder)
                .as("the part of the balance of %s that no single effect of a transfer explains", customer)
                .isZero();
        return applied;
    }

    private static CompletableFuture<Outcome<TransactionResult>> startTransfer(
            BackupScript backups, Transfer transfer) {
        return TransferScript.startPayment(
                backups.transfers.coordinator,
                transfer.payer,
                transfer.payee,
                transfer.amount,
                "key" + transfer.amount);
    }

    private static int findOwner(FaultScript script, Customer customer) {
        return script.cluster.monitor.getTracker(customer).getOwner() == US ? US : EU;
    }
}
