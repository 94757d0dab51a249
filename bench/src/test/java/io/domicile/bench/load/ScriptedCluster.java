package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.FaultAction;
import io.domicile.bench.LocalNode;
import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Move;
import io.domicile.client.Placement;
import io.domicile.client.ResultListener;
import io.domicile.client.ShardReport;
import io.domicile.client.SignedReceipt;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Nine regions of one node each, whose behavior a test sets through the fields. */
final class ScriptedCluster implements BenchCluster, ClusterClients {
    static final Topology TOPOLOGY = new Topology(
            "test",
            1,
            1,
            List.of(createJurisdiction("eu", 0), createJurisdiction("us", 3), createJurisdiction("br", 6)),
            List.of(
                    new Topology.Delay("eu-1", "eu-2", 4),
                    new Topology.Delay("eu-1", "eu-3", 10),
                    new Topology.Delay("eu-2", "eu-3", 20),
                    new Topology.Delay("us-1", "us-2", 4)));
    static final double INJECTION_SECONDS = 0.2;

    final List<LocalNode> localNodes = new ArrayList<>();
    final List<String> injectedSteps = new ArrayList<>();
    boolean hasExternalFaults;
    double catchUpSeconds = 10;
    double leadSeconds = 30;
    double rehomeSeconds = 0.01;
    double moveSeconds = 3;
    Optional<DomicileException> rehomeError = Optional.empty();
    Optional<String> receiptError = Optional.empty();

    /** Receives the payments that probe a placement change. By default they stay open. */
    Consumer<ResultListener> paymentHandler = _ -> {};

    private final ManualClock clock;
    private final Map<String, Long> electionCounts = new HashMap<>();

    /** When each node came back. It is infinite while the node is stopped. */
    private final Map<String, Double> returnSeconds = new HashMap<>();

    ScriptedCluster(ManualClock clock) {
        this.clock = clock;
    }

    void winElections(double atSeconds, String region, long count) {
        clock.scheduleAt(atSeconds, () -> electionCounts.merge(region + "-0", count, Long::sum));
    }

    /** Stops a node without the timeline's knowledge. */
    void crashRegion(double atSeconds, String region) {
        clock.scheduleAt(atSeconds, () -> returnSeconds.put(region + "-0", Double.POSITIVE_INFINITY));
    }

    @Override
    public boolean hasExternalFaults() {
        return hasExternalFaults;
    }

    @Override
    public void injectFault(FaultAction action, String target) {
        if (!hasExternalFaults) {
            applyFault(action, target);
            if (action != FaultAction.SLOW && !action.changesMembership()) {
                clock.sleepUntil(clock.getNanos() + RunClock.toNanos(INJECTION_SECONDS));
            }
        }
    }

    void applyFault(FaultAction action, String target) {
        injectedSteps.add(action + " " + target);
        if (action == FaultAction.SLOW || action.changesMembership()) {
            return;
        }
        boolean isReturn = action == FaultAction.RESUME || action == FaultAction.RESTART;
        for (String node :
                FaultRunner.Target.resolve(TOPOLOGY, target).nodeRegions().keySet()) {
            returnSeconds.put(node, isReturn ? clock.getSeconds() : Double.POSITIVE_INFINITY);
            if (action == FaultAction.RESTART) {
                electionCounts.remove(node);
            }
        }
    }

    @Override
    public CompletableFuture<List<ShardReport>> getShardReports(int region, Topology topology) {
        List<Topology.Region> regions =
                topology.jurisdictions().get(RegionMap.getJurisdiction(region)).regions();
        return CompletableFuture.completedFuture(IntStream.range(0, regions.size())
                .mapToObj(home -> createReport(regions.get(home).name(), home))
                .toList());
    }

    @Override
    public void sendAttempt(int region, int clientSelector, CheckedRequest request, ResultListener listener) {
        if (request instanceof ScriptedRun.Request) {
            request.sendAttempt(null, listener);
        } else {
            paymentHandler.accept(listener);
        }
    }

    @Override
    public CompletableFuture<Placement> rehomeCustomer(int region, Customer customer, String home) {
        CompletableFuture<Placement> future = new CompletableFuture<>();
        clock.scheduleAt(
                clock.getSeconds() + rehomeSeconds,
                () -> rehomeError.ifPresentOrElse(
                        future::completeExceptionally,
                        () -> future.complete(new Placement("eu", home, 2, false, null))));
        return future;
    }

    @Override
    public CompletableFuture<Move> startMove(int region, String customerId, String home) {
        return getMove(region, Double.toString(clock.getSeconds() + moveSeconds));
    }

    /** A move's id is the time at which it is done. */
    @Override
    public CompletableFuture<Move> getMove(int region, String moveId) {
        boolean isDone = clock.getSeconds() >= Double.parseDouble(moveId);
        return CompletableFuture.completedFuture(new Move(
                moveId,
                isDone ? Move.State.DONE : Move.State.ERASING,
                Optional.empty(),
                Optional.empty(),
                List.of(),
                Optional.of(new SignedReceipt("")).filter(_ -> isDone),
                0,
                0));
    }

    @Override
    public Optional<String> findReceiptError(Move move, String source) {
        return receiptError;
    }

    @Override
    public Topology getTopology() {
        return TOPOLOGY;
    }

    @Override
    public List<LocalNode> listLocalNodes() {
        return localNodes;
    }

    @Override
    public DomicileClient openClient(String region, Role role, EventLoopGroup loops) {
        throw new UnsupportedOperationException("a scripted cluster is its own client");
    }

    @Override
    public int countCores() {
        return 1;
    }

    @Override
    public boolean canInjectFaults() {
        return true;
    }

    private ShardReport createReport(String region, int home) {
        String node = region + "-0";
        double upSeconds = clock.getSeconds() - returnSeconds.getOrDefault(node, Double.NEGATIVE_INFINITY);
        ShardStatus status = ShardStatus.newBuilder()
                .putCounters("elections_won", electionCounts.getOrDefault(node, 0L))
                .putCounters("copy_bytes_received", 500_000_000)
                .setCustomerCount(1_000_000)
                .addGroups(GroupStatus.newBuilder()
                        .setHome(home)
                        .setCaughtUp(upSeconds >= catchUpSeconds)
                        .setLeading(upSeconds >= leadSeconds))
                .build();
        return new ShardReport(
                node, region, 0, Optional.of(status).filter(_ -> upSeconds >= 0), List.of(), Optional.empty());
    }

    private static Topology.Jurisdiction createJurisdiction(String name, int firstNodeId) {
        return new Topology.Jurisdiction(
                name,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(number -> new Topology.Region(
                                name + "-" + number,
                                List.of(new Topology.Node(
                                        firstNodeId + number, name + "-" + number + "-0", "127.0.0.1", 0, 0, 0))))
                        .toList());
    }
}
