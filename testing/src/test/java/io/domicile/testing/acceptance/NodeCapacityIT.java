package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeCapacityIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void listsManualCapacityUntilItIsAutomaticAgain() throws IOException {
        CLUSTER.runForJson("node", "set-capacity", "us-2-0", "40%");
        assertThat(CLUSTER.runCommand("node", "set-capacity", "us-2-0", "5").stderr())
                .contains("from 10 to 100 percent, not 5");
        assertThat(CLUSTER.runCommand("node", "set-capacity", "us-2-0", "half").stderr())
                .contains("not 'half'");

        assertThat(CLUSTER.runCommand("node", "list").stdout().lines())
                .filteredOn(line -> line.contains("40% (manual)"))
                .singleElement()
                .asString()
                .startsWith("us-2-0");

        CLUSTER.runForJson("node", "set-capacity", "us-2-0", "auto");
        assertThat(CLUSTER.runForJson("node", "list").findValuesAsText("capacity_percent"))
                .hasSize(9)
                .containsOnly("100");
    }
}
