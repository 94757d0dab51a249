package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before {@code upgrade finalize}, an import stores no system record that release 0.4.0 does not know. */
class ImportBeforeFinalizeTest {
    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL - 1, FeatureSet.RELEASE_0_5_LEVEL})
    void storesMarkOfPendingKeysOnlyAfterFinalize(int featureLevel) {
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, featureLevel);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            Request.Builder creation = script.createCustomer(0).toBuilder().setAwaitsImportedKeys(true);

            assertThat(script.call(EU, creation.build())).matches(Response::hasPlacement);

            assertThat(script.hasStoredRecord(SystemKeys.PENDING_KEYS))
                    .as("whether PENDING_KEYS is stored at level %d", featureLevel)
                    .isEqualTo(featureLevel == FeatureSet.RELEASE_0_5_LEVEL);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL - 1, FeatureSet.RELEASE_0_5_LEVEL})
    void storesRunIdOnlyAfterFinalize(int featureLevel) {
        FaultScript.runAtLevel(featureLevel, script -> {
            Request.Builder write =
                    script.createPut("key", "imported").toBuilder().setImportRunId(1);

            assertThat(script.call(EU, write.build())).matches(Response::hasTransaction);

            assertThat(script.hasStoredRecord(SystemKeys.IMPORT_RUN))
                    .as("whether IMPORT_RUN is stored at level %d", featureLevel)
                    .isEqualTo(featureLevel == FeatureSet.RELEASE_0_5_LEVEL);
        });
    }
}
