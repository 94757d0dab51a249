package io.domicile.testing.harness;

import io.domicile.cli.local.LocalStatus;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.testing.harness.NetworkFault.Effect;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults into one jurisdiction, one after another. A process fault often overlaps a network fault. After a
 * node has lost state, the injector waits for its recovery, so that only one replica lacks state at a time.
 */
final class FaultInjector {
    private static final int MIN_FAULT_MILLIS = 200;
    private static final int MAX_FAULT_MILLIS = 6000;
    private static final int MAX_INTERVAL_MILLIS = 3000;
    private static final int FAULTS_PER_MEMBERSHIP_CHANGE = 2;

    private final ProxiedCluster cluster;
    private final Topology.Jurisdiction jurisdiction;
    private final NodeSupervisor supervisor;
    private final @Nullable MembershipOperator operator;
    private final RunLog log;
    private final List<CallChecker.Outage> outages = new ArrayList<>();

    /** Creates an injector. Without an {@code operator}, it changes no membership. */
    FaultInjector(
            ProxiedCluster cluster,
            Topology.Jurisdiction jurisdiction,
            NodeSupervisor supervisor,
            @Nullable MembershipOperator operator,
            RunLog log) {
        this.operator = operator;
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        this.supervisor = supervisor;
        this.log = log;
    }

    /** Returns the outages, once the injecting thread has ended. */
    List<CallChecker.Outage> getOutages() {
        return outages;
    }

    /** Injects all of {@code initialKinds}, then random kinds until {@code duration} has passed. Heals everything. */
    void injectFaults(List<FaultKind> initialKinds, Duration duration, SplittableRandom random)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (int index = 0;
                index < initialKinds.size() || System.nanoTime() - startNanos < duration.toNanos();
                index++) {
            Thread.sleep(random.nextInt(MAX_INTERVAL_MILLIS));
            FaultKind kind = index < initialKinds.size()
                    ? initialKinds.get(index)
                    : chooseElement(List.of(FaultKind.values()), random);
            // Each fault has its own stream, so that what one draws from the files does not change the later ones.
            injectFault(kind, random.split());
            boolean waitsForRecovery = random.nextBoolean() || kind.losesState();
            if (waitsForRecovery && !supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT)) {
                return;
            }
            if (operator != null && random.nextInt(FAULTS_PER_MEMBERSHIP_CHANGE) == 0) {
                if (!supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT)) {
                    return;
                }
                SplittableRandom changeRandom = random.split();
                MembershipOperator.Change change =
                        chooseElement(List.of(MembershipOperator.Change.values()), changeRandom);
                operator.runChange(change, changeRandom, () -> injectOverlappingFaults(change, changeRandom));
            }
        }
        supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
    }

    /** Injects one or two faults during a membership change. A third of them are region losses. */
    private void injectOverlappingFaults(MembershipOperator.Change change, SplittableRandom random)
            throws IOException, InterruptedException {
        List<FaultKind> kinds = Stream.of(FaultKind.values())
                .filter(kind -> !kind.losesState() || !(supervisor.hasDeadNode() || change.rebuildsRegion()))
                .toList();
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            Thread.sleep(random.nextInt(MAX_INTERVAL_MILLIS));
            FaultKind kind = random.nextInt(3) == 0 ? FaultKind.REGION_LOSS : chooseElement(kinds, random);
            log.incrementCounter(
                    kind == FaultKind.REGION_LOSS ? "region_losses_during_changes" : "other_faults_during_changes");
            injectFault(kind, random.split());
            if (kind.losesState()) {
                supervisor.waitForRecovery(FaultTest.RECOVERY_TIMEOUT);
            }
        }
    }

    private void injectFault(FaultKind kind, SplittableRandom random) throws IOException, InterruptedException {
        supervisor.restartExitedNodes(jurisdiction.name());
        Duration duration = Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
        List<NetworkFault> networkFaults = new ArrayList<>();
        if (kind.isNetworkFault() || random.nextInt(3) == 0) {
            List<FaultKind> networkKinds = List.of(FaultKind.values()).stream()
                    .filter(FaultKind::isNetworkFault)
                    .toList();
            networkFaults.add(
                    createNetworkFault(kind.isNetworkFault() ? kind : chooseElement(networkKinds, random), random));
        }
        networkFaults.forEach(cluster.getProxy()::addFault);
        try {
            if (kind.isNetworkFault()) {
                Thread.sleep(duration);
            } else {
                injectProcessFault(kind, duration, random);
                // The node comes back while the network is still faulty.
                Thread.sleep(networkFaults.isEmpty() ? 0 : random.nextInt(MAX_INTERVAL_MILLIS));
            }
        } finally {
            networkFaults.forEach(cluster.getProxy()::removeFault);
        }
        log.printEvent(jurisdiction.name() + ": healed");
    }

    private void injectProcessFault(FaultKind kind, Duration duration, SplittableRandom random)
            throws IOException, InterruptedException {
        LocalStatus.Node node = chooseElement(supervisor.listNodes(), random);
        if (kind.losesState()) {
            node = supervisor.findCorruptedNode().orElse(node);
        }
        recordFault(kind, node.name());
        switch (kind) {
            case PAUSE -> cluster.runWhilePaused(node.name(), () -> Thread.sleep(duration));
            case RESTART -> {
                supervisor.terminateNode(node);
                supervisor.startNodes(node.name());
            }
            case RESTORE -> {
                supervisor.createBackup(node, random.nextBoolean());
                Thread.sleep(duration);
                supervisor.killNodes(node.name());
                supervisor.restoreBackup(node);
                supervisor.startNodes(node.name());
            }
            case REGION_LOSS -> loseRegion(node.region(), duration);
            case TWO_REGIONS_DOWN -> killOtherRegions(node.region(), random.nextInt(3) == 0, duration);
            default -> {
                supervisor.killNodes(node.name());
                Thread.sleep(duration);
                if (kind == FaultKind.WIPE) {
                    supervisor.wipeNode(node.name());
                } else if (kind == FaultKind.CORRUPT) {
                    supervisor.corruptNode(node, random);
                }
                supervisor.startNodes(node.name());
            }
        }
    }

    private void loseRegion(String region, Duration duration) throws IOException, InterruptedException {
        NetworkFault fault = NetworkFault.createSymmetric(
                Effect.DROP, (sender, _) -> sender.region().equals(region));
        cluster.getProxy().addFault(fault);
        try {
            supervisor.killNodes(region);
            Thread.sleep(duration);
        } finally {
            cluster.getProxy().removeFault(fault);
        }
        supervisor.startNodes(region);
    }

    private void killOtherRegions(String survivor, boolean killsSurvivor, Duration duration)
            throws IOException, InterruptedException {
        List<String> regions = listRegions();
        List<String> killedRegions = regions.stream()
                .filter(region -> killsSurvivor || !region.equals(survivor))
                .toList();
        log.printEvent(jurisdiction.name() + ": killing " + killedRegions);
        for (String region : killedRegions) {
            supervisor.killNodes(region);
        }
        long startNanos = System.nanoTime();
        Thread.sleep(duration);
        outages.add(new CallChecker.Outage(regions, startNanos, System.nanoTime()));
        for (String region : killedRegions) {
            supervisor.startNodes(region);
        }
    }

    private NetworkFault createNetworkFault(FaultKind kind, SplittableRandom random) {
        List<String> regions = new ArrayList<>(listRegions());
        Collections.shuffle(regions, random);
        String region = regions.getFirst();
        boolean isWholeBorder = random.nextBoolean();
        BiPredicate<Identity, Identity> links = switch (kind) {
            case SYMMETRIC_PARTITION -> (sender, receiver) -> isNodeOf(sender, region) && receiver.role() == Role.NODE;
            case ONE_WAY_PARTITION ->
                (sender, receiver) ->
                        sender.region().equals(region) && !receiver.region().equals(region);
            case PARTIAL_PARTITION ->
                (sender, receiver) ->
                        sender.region().equals(region) && receiver.region().equals(regions.getLast());
            case BORDER_PARTITION ->
                (sender, receiver) -> !regions.contains(receiver.region())
                        && (isWholeBorder ? regions.contains(sender.region()) : isNodeOf(sender, region));
            default -> (sender, _) -> isNodeOf(sender, region);
        };
        Effect effect = kind == FaultKind.SILENT_LOSS || random.nextInt(4) == 0 ? Effect.DROP : Effect.DELAY;
        boolean isOneWay =
                kind == FaultKind.ONE_WAY_PARTITION || (kind == FaultKind.BORDER_PARTITION && random.nextBoolean());
        boolean isInbound = random.nextBoolean();
        String direction = isInbound ? "inbound" : "outbound";
        recordFault(kind, "%s of %s, %s, %s".formatted(region, regions, effect, isOneWay ? direction : "both ways"));
        if (!isOneWay) {
            return NetworkFault.createSymmetric(effect, links);
        }
        return new NetworkFault(effect, isInbound ? (sender, receiver) -> links.test(receiver, sender) : links);
    }

    private void recordFault(FaultKind kind, String target) {
        log.incrementCounter("faults_" + RunLog.toLowerCase(kind));
        log.printEvent(jurisdiction.name() + ": " + RunLog.toLowerCase(kind) + " " + target);
    }

    private List<String> listRegions() {
        return cluster.getTopology().findJurisdiction(jurisdiction.name()).orElseThrow().regions().stream()
                .map(Topology.Region::name)
                .toList();
    }

    private static boolean isNodeOf(Identity identity, String region) {
        return identity.role() == Role.NODE && identity.region().equals(region);
    }

    private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
