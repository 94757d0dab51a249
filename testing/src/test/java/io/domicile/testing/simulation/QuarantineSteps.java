package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StartMove;
import java.util.List;

/** An operator's requests for a quarantined customer, and the steps of scripted tests that send them. */
final class QuarantineSteps {
    private QuarantineSteps() {}

    static Request createRelease(Customer customer) {
        return customer.createRequest()
                .setReleaseCustomer(Empty.getDefaultInstance())
                .build();
    }

    static Request createDuplicateErasure(Customer customer) {
        return customer.createRequest()
                .setEraseDuplicate(Empty.getDefaultInstance())
                .build();
    }

    static Request createExport(Customer customer, boolean readsDuplicate) {
        return customer.createRequest()
                .setScan(Scan.newBuilder()
                        .setLimit(Limits.MAX_SCAN_RECORDS)
                        .setAllowsGap(true)
                        .setReadsDuplicate(readsDuplicate))
                .build();
    }

    static Request createMoveAbroad(Customer customer, int source) {
        String destination = Scenario.JURISDICTIONS.get((source + 1) % Scenario.JURISDICTIONS.size());
        return customer.createRequest()
                .setStartMove(StartMove.newBuilder().setDestinationJurisdiction(destination))
                .build();
    }

    /** Requires that {@code jurisdiction} lists the customer with {@code reason}, and refuses it with that reason. */
    static void checkQuarantine(FaultScript script, int jurisdiction, QuarantineReason reason) {
        assertThat(List.of(
                        script.createGet("key"),
                        script.createPut("key", "refused"),
                        script.createRehome(2),
                        createMoveAbroad(script.customer, jurisdiction)))
                .map(request -> script.call(jurisdiction, request).getFailure())
                .allSatisfy(failure -> {
                    assertThat(failure.getCode())
                            .isEqualTo(
                                    reason == QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID
                                            ? FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                                            : FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
                    assertThat(failure.getDetail()).contains("quarantined as " + Quarantine.getName(reason));
                });
        assertThat(script.cluster.getRecoveryOperator(jurisdiction).listQuarantined(reason))
                .hasSize(1);
    }

    static void releaseCustomer(FaultScript script, int jurisdiction, QuarantineReason expectedReason) {
        checkQuarantine(script, jurisdiction, expectedReason);
        assertThat(script.call(jurisdiction, createRelease(script.customer)).hasPlacement())
                .isTrue();
        assertThat(script.cluster.getRecoveryOperator(jurisdiction).listQuarantined(expectedReason))
                .isEmpty();
    }

    static void releaseUndoneMove(FaultScript script, int jurisdiction) {
        releaseCustomer(script, jurisdiction, QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE);
    }

    /** Requires that the only record has {@code expectedValue}, and that neither a release nor a restore serves the id. */
    static void checkAmbiguousErasure(FaultScript script, int jurisdiction, String expectedValue) {
        assertThat(List.of(createRelease(script.customer), RecoveredHistory.createRestore(script.customer, List.of())))
                .map(request -> script.call(jurisdiction, request).getFailure())
                .allSatisfy(failure -> {
                    assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
                    assertThat(failure.getDetail()).contains("ambiguous_erasure", "unused id");
                });
        checkQuarantine(script, jurisdiction, QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        checkExport(script, jurisdiction, false, expectedValue);
    }

    private static void checkExport(
            FaultScript script, int jurisdiction, boolean readsDuplicate, String expectedValue) {
        assertThat(script.call(jurisdiction, createExport(script.customer, readsDuplicate))
                        .getScan()
                        .getRecordsList())
                .map(record -> record.getValue().toStringUtf8())
                .containsExactly(expectedValue);
    }

    /** Requires a duplicate whose only record has {@code expectedValue}, and erases it. */
    static void eraseDuplicate(FaultScript script, int jurisdiction, String expectedValue) {
        checkQuarantine(script, jurisdiction, QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID);
        checkExport(script, jurisdiction, true, expectedValue);
        assertThat(script.call(jurisdiction, createDuplicateErasure(script.customer))
                        .hasPlacement())
                .isTrue();
    }
}
