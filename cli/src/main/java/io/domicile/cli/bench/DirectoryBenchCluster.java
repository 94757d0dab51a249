package io.domicile.cli.bench;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.FaultAction;
import io.domicile.bench.LocalNode;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.TimeSlices;
import io.domicile.server.memory.HeapFile;
import io.domicile.server.pki.InvalidReceiptException;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import io.domicile.transport.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The load generator's view of a cluster directory. */
public final class DirectoryBenchCluster implements BenchCluster {
    private static final Duration TIME_SLICE = Duration.ofNanos(500_000);

    private final ClusterDirectory directory;
    private final @Nullable LocalCluster local;
    private final @Nullable LocalFaults localFaults;
    private final boolean canInjectFaults;

    /**
     * Creates the view of {@code directory}.
     *
     * @param local null if the nodes run on other machines, where their processes and files are out of reach
     * @param canInjectFaults whether the workload may have faults; without {@code local}, the operator applies them
     */
    public DirectoryBenchCluster(ClusterDirectory directory, @Nullable LocalCluster local, boolean canInjectFaults) {
        this.directory = directory;
        this.local = local;
        this.canInjectFaults = canInjectFaults;
        localFaults = local == null ? null : new LocalFaults(local);
    }

    @Override
    public boolean canInjectFaults() {
        return canInjectFaults;
    }

    @Override
    public boolean hasExternalFaults() {
        return localFaults == null;
    }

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
    public boolean hasSeparateCores() throws IOException {
        return local == null || local.isSeparateFromCaller();
    }

    @Override
    public void populateGeneratorHeap(long byteCount) {
        try {
            HeapFile.openFile().ifPresent(file -> file.populatePrefix(byteCount));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void tuneGeneratorThread() {
        TimeSlices.requestTimeSlice(TIME_SLICE);
    }

    @Override
    public void injectFault(FaultAction action, String target) throws IOException, InterruptedException {
        if (localFaults != null) {
            localFaults.injectFault(action, target);
        }
    }

    @Override
    public Optional<String> findReceiptError(Move move, String source) throws IOException {
        String region = directory
                .topology()
                .findJurisdiction(source)
                .orElseThrow()
                .regions()
                .getFirst()
                .name();
        List<X509Certificate> authorities = Credentials.readCertificates(
                directory.getCredentialFiles(region, Role.ADMIN).ca());
        try {
            ReceiptJson receipt = Receipts.convertToJson(move.receipt().orElseThrow());
            Receipts.verifyReceipt(receipt, authorities);
            boolean isSameMove = receipt.moveId().equals(move.moveId())
                    && Optional.ofNullable(receipt.destinationJurisdiction()).equals(move.destinationJurisdiction());
            return isSameMove ? Optional.empty() : Optional.of("the receipt is that of another move");
        } catch (InvalidReceiptException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public List<LocalNode> listLocalNodes() throws IOException {
        if (local == null) {
            return List.of();
        }
        List<LocalNode> nodes = new ArrayList<>();
        for (var node : local.getStatus().nodes()) {
            Path configFile = local.getDirectory()
                    .getConfigFile(local.getDirectory()
                            .topology()
                            .findNode(node.name())
                            .orElseThrow());
            nodes.add(new LocalNode(
                    node.name(),
                    node.jurisdiction(),
                    node.directory(),
                    node.dataDirectory(),
                    NodeConfig.read(configFile).walDirectory(),
                    node.pid()));
        }
        return nodes;
    }
}
