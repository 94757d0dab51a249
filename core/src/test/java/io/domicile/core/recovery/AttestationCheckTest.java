package io.domicile.core.recovery;

import static io.domicile.core.recovery.RecoveryProcedureTest.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.RecoveryStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deployment of one jurisdiction. The simulator covers those of three. */
class AttestationCheckTest {
    private final ShardStatus.Builder status = ShardStatus.newBuilder()
            .addGroups(GroupStatus.getDefaultInstance())
            .addGroups(GroupStatus.newBuilder().setPartition(1));

    @Test
    void intactRegionNeedsNoAttestation() {
        assertThat(tryVerify(Attestation.NONE)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true"})
    void partitionWithoutIntactReplicaNeedsBothAttestations(boolean isRecovering, boolean isReconciling) {
        status.getGroupsBuilder(0).setRecovering(isRecovering).setReconciling(isReconciling);

        assertThatThrownBy(() -> tryVerify(new Attestation(OptionalInt.empty(), true, false)))
                .hasMessageContaining("--highest-recovery")
                .hasMessageNotContaining("--receipts");
        assertThatThrownBy(() -> tryVerify(new Attestation(OptionalInt.of(0), false, false)))
                .hasMessageContaining("--receipts")
                .hasMessageNotContaining("--highest-recovery");
        assertThat(tryVerify(new Attestation(OptionalInt.of(0), true, false))).isTrue();
        assertThat(tryVerify(new Attestation(OptionalInt.of(0), false, true))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3,-1,53", "3,54,53", "890,900,899"})
    void refusesBoundOutsideItsRange(int knownIncarnation, int bound, int expectedMaxBound) {
        status.setRecovery(RecoveryStatus.newBuilder().setHighestIncarnation(knownIncarnation));

        assertThatThrownBy(() -> tryVerify(new Attestation(OptionalInt.of(bound), true, false)))
                .hasMessageContaining("from 0 to " + expectedMaxBound + ", not " + bound);
        assertThat(tryVerify(new Attestation(OptionalInt.of(expectedMaxBound), true, false)))
                .isTrue();
    }

    private boolean tryVerify(Attestation attestation) {
        return new AttestationCheck(List.of())
                .tryVerify(attestation, TOPOLOGY, List.of(new Report(0, "node-0", 0, status.build())));
    }
}
