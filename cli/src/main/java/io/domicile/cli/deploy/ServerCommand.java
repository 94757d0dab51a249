package io.domicile.cli.deploy;

import io.domicile.server.DomicileServer;
import io.domicile.server.NodeConfig;
import io.domicile.server.memory.HeapSizer;
import io.domicile.storage.directory.StartupSync;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code server} command. */
@Command(name = "server", description = "Run one node in the foreground. SIGTERM hands its leaderships over first.")
public final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.json.")
    private Path configFile;

    @Option(
            names = "--restored",
            description = "The data directory was rolled back, for example from a volume snapshot. The node recovers"
                    + " from both other regions before it votes or answers.")
    private boolean restored;

    @Option(
            names = "--bootstrap",
            description =
                    "The whole cluster or jurisdiction is new: format the data directory. It has no effect after the node's first start. If the other regions have data, the node recovers from them.")
    private boolean bootstrap;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeConfig config = NodeConfig.read(configFile);
        CompletableFuture<Void> startup = new CompletableFuture<>();
        HeapSizer.startSizing(config.createDiskPaths().listDirectories().getLast(), startup);
        VolumeCheck.requireErasableVolume(configFile);
        StartupSync.syncConfiguration(configFile, config.listInputFiles());
        new FirstStart(configFile).prepareDataDirectory(bootstrap, restored);
        DomicileServer server = DomicileServer.start(config, restored);
        server.addShutdownHook();
        CompletableFuture<Boolean> _ = server.getStartup().thenApply(startup::complete);
        ClassArchive.startMaintenance(startup);
        server.awaitTermination();
        return ExitCode.OK;
    }
}
