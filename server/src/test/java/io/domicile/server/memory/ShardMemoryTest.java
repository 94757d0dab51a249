package io.domicile.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardMemoryTest {
    @ParameterizedTest
    @CsvSource({
        "2048, 12288, 32768, 1024",
        "512, 256, 32768, 256",
        "2048, 480, 1200, 300",
        "65536, 65536, 262144, 16384"
    })
    void partsFitTheBudget(long budgetMib, long heapMib, long physicalMib, long expectedIndexMib) {
        SegmentStoreSettings settings =
                new ShardMemory(budgetMib << 20, heapMib << 20, physicalMib << 20).createStoreSettings();
        long checkpointBytes =
                ShardSettings.fitToMemory(budgetMib << 20, heapMib << 20).checkpointBytes();

        assertThat(settings.getIndexLimitBytes()).isEqualTo(expectedIndexMib << 20);
        assertThat(settings.nativeBytes() + 2 * settings.cacheBytes() + checkpointBytes)
                .isLessThanOrEqualTo(budgetMib << 20);
    }
}
