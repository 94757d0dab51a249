package io.domicile.cli.bench;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.FaultAction;
import io.domicile.bench.LocalNode;
import io.domicile.cli.deploy.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The load generator's view of a cluster directory.
 *
 * @param local null if the nodes run on other machines, where their processes and files are out of reach
 * @param canInjectFaults whether the workload may have faults; without {@code local}, the operator applies them
 */
public record DirectoryBenchCluster(
        ClusterDirectory directory, @Nullable LocalCluster local, boolean canInjectFaults) implements BenchCluster {
    @Override
    public Topology getTopology() {
        return (local == null ? directory : local.getDirectory()).topology();
    }

    @Override
    public DomicileClient openClient(String region, Role role, EventLoopGroup loops) {
        return directory
                .createClientBuilder(region, role)
                .setEventLoopGroup(loops)
                .build();
    }

    @Override
    public int countCores() throws IOException {
        return local == null ? Runtime.getRuntime().availableProcessors() : local.countCoresWithCaller();
    }

    @Override
    public void injectFault(FaultAction action, String target) throws IOException {
        if (local == null) {
            return;
        }
        switch (action) {
            case PAUSE -> local.pause(target);
            case RESUME -> local.resume(target);
            case KILL -> local.kill(target);
            case RESTART -> local.restart(target);
        }
    }

    @Override
    public List<LocalNode> listLocalNodes() {
        return local == null
                ? List.of()
                : local.getStatus().nodes().stream()
                        .map(node -> new LocalNode(node.name(), node.directory(), node.pid()))
                        .toList();
    }
}
