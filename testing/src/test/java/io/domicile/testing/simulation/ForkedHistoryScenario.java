package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * One id is created, moved and erased, while random jurisdictions are recovered from random backups, also from those of
 * discarded histories. Each creation writes its own value, so the checks know whose records a jurisdiction has.
 */
final class ForkedHistoryScenario {
    /** Runs a seed, and returns its failure with the steps that led to it, or an empty string. */
    static final class SeedRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            List<String> steps = new ArrayList<>();
            try {
                FaultScript.runWithoutCustomer(
                        ScaleSimulation.createTopology(1, 1),
                        ShardSettings.DEFAULT,
                        script -> new ForkedHistoryScenario(script, seed, steps).runSteps());
                return "";
            } catch (AssertionError | RuntimeException e) {
                return "seed " + seed + ": " + e + " after " + steps;
            }
        }
    }

    /** The records of one creation, from one arrival in a jurisdiction on. */
    private record Copy(String creation, int arrivalNumber) {}

    /** {@code copy} is null if the backup has no records. */
    private record LabelledBackup(Backup backup, Copy copy, int stepIndex) {}

    static final String ERASED_WITHOUT_PROOF = "has erased records that had neither left nor been erased";
    static final String SERVES_ERASED = "serves an erased customer";
    static final String SERVES_DEPARTED = "serves a customer who has left";

    private static final int STEP_COUNT = 14;
    private static final List<Integer> JURISDICTIONS = List.of(EU, FaultScript.US, FaultScript.BR);

    private final FaultScript script;
    private final SplittableRandom random;
    private final List<String> steps;
    private final List<List<LabelledBackup>> backups = new ArrayList<>();
    private final Map<Integer, Copy> copies = new HashMap<>();

    /** Those that a move or an operator has removed, in any history. */
    private final Set<Copy> removedCopies = new HashSet<>();

    private final Set<String> erasedCreations = new HashSet<>();

    /** The operator has receipts in some runs. Without them, an id can be created again after its erasure. */
    private final boolean keepsReceipts;

    private int arrivalCount;
    private int lastDestination = EU;
    private String lastMovedCreation = "";

    private ForkedHistoryScenario(FaultScript script, long seed, List<String> steps) {
        this.script = script;
        this.steps = steps;
        random = new SplittableRandom(seed);
        keepsReceipts = random.nextBoolean();
    }

    private void runSteps() {
        for (int index = 0; index < STEP_COUNT; index++) {
            int stepIndex = index;
            backups.add(ForgottenMoveRecoveryTest.takeBackups(script).stream()
                    .map(backup -> new LabelledBackup(backup, copies.get(backup.jurisdiction()), stepIndex))
                    .toList());
            steps.add("\nbackup " + index);
            List<Integer> homes = listServingJurisdictions();
            int draw = random.nextInt(10);
            if (homes.isEmpty() ? !tryCreateCustomer() : draw < 5) {
                recoverJurisdictions();
            } else if (!homes.isEmpty() && draw < 9) {
                moveCustomer(homes.getFirst());
            } else if (!homes.isEmpty()) {
                eraseCustomer(homes.getFirst());
            }
            JURISDICTIONS.stream().filter(_ -> random.nextInt(3) > 0).forEach(this::decideQuarantine);
        }
        listServingJurisdictions();
    }

    private List<Integer> listServingJurisdictions() {
        List<Integer> homes = JURISDICTIONS.stream()
                .filter(each -> script.call(each, script.createGet("key")).hasTransaction())
                .toList();
        require(homes.size() <= 1, Invariant.ONE_HOME, () -> "jurisdictions " + homes + " serve the customer");
        for (int jurisdiction : homes.isEmpty() ? List.<Integer>of() : JURISDICTIONS) {
            require(
                    RegionRecoveryTest.getFailureCode(script, jurisdiction)
                            != FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND,
                    Invariant.ONE_HOME,
                    () -> "jurisdiction " + jurisdiction + " denies a customer who is served in " + homes);
        }
        return homes;
    }

    private boolean tryCreateCustomer() {
        if (!script.call(EU, script.createCustomer(0)).hasPlacement()) {
            return false;
        }
        Copy copy = new Copy("creation-" + arrivalCount, arrivalCount++);
        steps.add("create " + copy);
        copies.put(EU, copy);
        script.write(EU, "key", copy.creation());
        return true;
    }

    private void moveCustomer(int source) {
        int destination = (source + random.nextInt(1, JURISDICTIONS.size())) % JURISDICTIONS.size();
        decideQuarantine(destination);
        steps.add("move from " + source + " to " + destination);
        int attempt = script.startMove(source, destination);
        finishMove(source, attempt);
        Copy copy = copies.remove(source);
        removedCopies.add(copy);
        copies.put(destination, new Copy(copy.creation(), arrivalCount++));
        lastDestination = destination;
        lastMovedCreation = copy.creation();
        for (int jurisdiction : JURISDICTIONS) {
            List<MoveId> receipts = script.cluster.getRecoveryOperator(jurisdiction).movesAbroad;
            receipts.clear();
            if (keepsReceipts && jurisdiction != destination) {
                receipts.add(new MoveId(script.customer.digest(), attempt));
            }
        }
    }

    /** A move or an erasure is done only after every duplicate is erased. */
    private void finishMove(int source, int attempt) {
        JURISDICTIONS.stream()
                .filter(each -> listReasons(each).contains(QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID))
                .forEach(this::decideQuarantine);
        script.waitForMoveReport(source, attempt, MoveState.MOVE_STATE_DONE);
    }

    private void eraseCustomer(int home) {
        steps.add("erase in " + home);
        int attempt = RegionRecoveryTest.startErasure(script, home);
        finishMove(home, attempt);
        Copy copy = copies.remove(home);
        if (copy != null) {
            erasedCreations.add(copy.creation());
        }
        for (int jurisdiction : keepsReceipts ? JURISDICTIONS : List.<Integer>of()) {
            RecoveryOperator operator = script.cluster.getRecoveryOperator(jurisdiction);
            (jurisdiction == home ? operator.erasures : operator.foreignErasures)
                    .add(new MoveId(script.customer.digest(), attempt));
        }
    }

    private void recoverJurisdictions() {
        // Only a recovery of all jurisdictions to before the creation lets the id be created again.
        boolean discardsHistory = random.nextInt(4) == 0;
        int mask = discardsHistory ? -1 : random.nextInt(1, 1 << JURISDICTIONS.size());
        List<LabelledBackup> restored = IntStream.range(0, JURISDICTIONS.size())
                .filter(index -> (mask & (1 << index)) != 0)
                .mapToObj(index -> backups.get(discardsHistory ? 0 : random.nextInt(backups.size()))
                        .get(index))
                .toList();
        restored.forEach(
                each -> steps.add("recover " + each.backup().jurisdiction() + " from backup " + each.stepIndex()));
        ForgottenMoveRecoveryTest.recoverBackups(
                script, restored.stream().map(LabelledBackup::backup).toArray(Backup[]::new));
        restored.forEach(each -> checkRecoveredCopy(each.backup().jurisdiction(), each.copy()));
    }

    private void checkRecoveredCopy(int jurisdiction, Copy copy) {
        List<QuarantineReason> reasons = listReasons(jurisdiction);
        Response export = script.call(
                jurisdiction,
                QuarantineSteps.createExport(
                        script.customer, reasons.contains(QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID)));
        steps.add(jurisdiction + " has "
                + (export.hasScan()
                        ? copy
                        : export.getFailure().getCode() + " "
                                + export.getFailure().getHintJurisdiction())
                + reasons);
        if (!export.hasScan()) {
            copies.remove(jurisdiction);
            require(
                    copy == null || removedCopies.contains(copy) || erasedCreations.contains(copy.creation()),
                    Invariant.QUARANTINE,
                    () -> "jurisdiction " + jurisdiction + " " + ERASED_WITHOUT_PROOF);
            return;
        }
        copies.put(jurisdiction, copy);
        assertThat(export.getScan().getRecordsList())
                .map(record -> record.getValue().toStringUtf8())
                .containsExactly(copy.creation());
        if (reasons.isEmpty() && keepsReceipts) {
            require(
                    !erasedCreations.contains(copy.creation()),
                    Invariant.QUARANTINE,
                    () -> "jurisdiction " + jurisdiction + " " + SERVES_ERASED);
            require(
                    jurisdiction == lastDestination || !copy.creation().equals(lastMovedCreation),
                    Invariant.QUARANTINE,
                    () -> "jurisdiction " + jurisdiction + " " + SERVES_DEPARTED);
        }
    }

    private void decideQuarantine(int jurisdiction) {
        List<QuarantineReason> reasons = listReasons(jurisdiction);
        if (reasons.isEmpty()) {
            return;
        }
        if (reasons.contains(QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID)) {
            steps.add("erase duplicate in " + jurisdiction);
            removedCopies.add(copies.get(jurisdiction));
            QuarantineSteps.eraseDuplicate(
                    script, jurisdiction, copies.remove(jurisdiction).creation());
        } else if (random.nextInt(4) == 0) {
            eraseCustomer(jurisdiction);
        } else if (reasons.contains(QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE)) {
            // The checks of the next step fail if this release has the id served beside its tombstone.
            steps.add("try to release erased id in " + jurisdiction);
            if (script.call(jurisdiction, QuarantineSteps.createRelease(script.customer))
                    .hasFailure()) {
                QuarantineSteps.checkAmbiguousErasure(
                        script, jurisdiction, copies.get(jurisdiction).creation());
            }
        } else if (reasons.contains(QuarantineReason.QUARANTINE_REASON_LOST)) {
            restoreLostCustomer(jurisdiction);
        } else {
            steps.add("release in " + jurisdiction);
            QuarantineSteps.releaseCustomer(script, jurisdiction, reasons.getLast());
            lastMovedCreation = "";
            assertThat(script.read(jurisdiction, "key"))
                    .isEqualTo(copies.get(jurisdiction).creation());
        }
    }

    private void restoreLostCustomer(int jurisdiction) {
        Copy copy = new Copy("restore-" + arrivalCount, arrivalCount++);
        steps.add("restore " + copy + " in " + jurisdiction);
        Request preparation = script.customer
                .createRequest()
                .setPrepareRestore(PrepareRestore.newBuilder().setAcceptsLostKeys(true))
                .build();
        for (Request request : List.of(preparation, RecoveredHistory.createRestore(script.customer, List.of()))) {
            assertThat(script.call(jurisdiction, request).getFailure().getDetail())
                    .isEmpty();
        }
        copies.put(jurisdiction, copy);
        script.write(jurisdiction, "key", copy.creation());
    }

    private List<QuarantineReason> listReasons(int jurisdiction) {
        return script.cluster.getRecoveryOperator(jurisdiction).listReports().stream()
                .flatMap(report -> report.status().getQuarantinedCustomersList().stream())
                .flatMap(customer -> customer.getReasonsList().stream())
                .toList();
    }
}
