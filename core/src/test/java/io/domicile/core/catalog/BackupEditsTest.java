package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Backup;
import io.domicile.protocol.Topology.Jurisdiction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupEditsTest {
    private static final String DISK_ID = "00000000000000ff";

    private final Topology initial = new ModelCluster(2, 1, 7, 1).topology;
    private final Backup agent = new Backup("agent", "us-0", "host", 7190, DISK_ID, 60, false);
    private final Topology topology = initial.withJurisdiction(BackupEdits.addBackup(initial, agent));

    @Test
    void additionEnablesFeedAndCanBeRepeated() {
        Jurisdiction map = topology.findJurisdiction("us").orElseThrow();

        assertThat(map.backups()).containsExactly(agent);
        assertThat(map.feedRetentionSeconds()).isEqualTo(Limits.DEFAULT_FEED_RETENTION_SECONDS);
        assertThat(BackupEdits.addBackup(topology, agent)).isEqualTo(map);
    }

    @Test
    void retirementIsFinalAndAllowsDisablingFeed() {
        assertThatThrownBy(() -> MapEdits.configureFeed(topology, "us", 0))
                .hasMessageContaining("'backup remove' first");

        Topology retired = topology.withJurisdiction(BackupEdits.retireBackup(topology, "us", "agent"));

        assertThat(MapEdits.configureFeed(retired, "us", 0).backups()).containsExactly(agent.asRetired());
        assertThatThrownBy(() -> BackupEdits.addBackup(retired, agent)).hasMessageContaining("names are never reused");
    }

    @ParameterizedTest
    @CsvSource({
        "agent, us-1, 7191, 00000000000000fe, 60, names are never reused",
        "Other, us-1, 7191, 00000000000000fe, 60, lowercase",
        "other, xx-1, 7191, 00000000000000fe, 60, no region named",
        "other, us-1, 7190, 00000000000000fe, 60, already uses port 7190",
        "other, us-1, 0, 00000000000000fe, 60, a port from 1",
        "other, us-1, 7191, ff, 60, 16 hexadecimal digits",
        "other, us-1, 7191, 00000000000000ff, 60, has the same disk_id",
        "other, us-1, 7191, 00000000000000fe, 0, retention must be"
    })
    void refusesInvalidAgent(
            String name, String region, int port, String diskId, long seconds, String expectedMessage) {
        assertThatThrownBy(() ->
                        BackupEdits.addBackup(topology, new Backup(name, region, "host", port, diskId, seconds, false)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
