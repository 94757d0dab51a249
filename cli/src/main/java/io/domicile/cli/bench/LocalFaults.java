package io.domicile.cli.bench;

import io.domicile.bench.FaultAction;
import io.domicile.cli.connection.Router;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.NodeThrottle;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Applies the steps of a fault timeline to a local cluster. */
final class LocalFaults {
    private final LocalCluster cluster;
    private final NodeThrottle throttle;

    LocalFaults(LocalCluster cluster) {
        this.cluster = cluster;
        throttle = new NodeThrottle(cluster);
    }

    void injectFault(FaultAction action, String target) throws IOException, InterruptedException {
        if (!action.changesMembership()) {
            throttle.stopThrottling(target);
        }
        switch (action) {
            case PAUSE -> cluster.pause(target);
            case SLOW -> throttle.startThrottling(target);
            case RESUME -> cluster.resume(target);
            case KILL -> cluster.kill(target);
            case WIPE -> cluster.wipe(target);
            case RESTART -> cluster.restart(target);
            case ADD_NODE -> cluster.addNode(target);
            case DRAIN -> drainNode(target);
        }
    }

    private void drainNode(String name) {
        ClusterDirectory directory = cluster.getDirectory();
        Topology topology = directory.topology();
        String region = topology.locateNode(
                        topology.findNode(name).orElseThrow().id())
                .getRegion()
                .name();
        try (Router router = Router.connectDirectory(directory, region, Role.ADMIN, UnaryOperator.identity())) {
            router.getAdminClientOfNode(name)
                    .executeRequest(new AdminRequest.DrainNode(name, false), AdminRequest.NodeProgress.class);
        }
    }
}
