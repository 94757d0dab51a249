package io.domicile.cli.local;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Slows local nodes by periodic pauses, as a host that withholds their CPUs does. Threads of this process drive it. */
public final class NodeThrottle {
    private static final Duration PAUSE_TIME = Duration.ofMillis(150);
    private static final Duration RUN_TIME = Duration.ofMillis(100);

    private final LocalCluster cluster;
    private final Map<String, Thread> threadsByNode = new ConcurrentHashMap<>();

    public NodeThrottle(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Lets the nodes of {@code target} run for 40% of the time, until {@link #stopThrottling}. */
    public void startThrottling(String target) {
        for (NodeProcess node : cluster.selectLiveNodes(target)) {
            List<ProcessIdentity> processes = node.findLiveProcess().stream().toList();
            threadsByNode.computeIfAbsent(
                    node.getNode().name(),
                    name -> Thread.ofPlatform()
                            .name("throttle-" + name)
                            .daemon()
                            .start(() -> pausePeriodically(processes)));
        }
    }

    /** Returns once those nodes of {@code target} that were throttled run without pauses. */
    public void stopThrottling(String target) throws InterruptedException {
        for (String name : threadsByNode.isEmpty() ? List.<String>of() : cluster.listNodeNames(target)) {
            Thread thread = threadsByNode.get(name);
            if (thread != null) {
                thread.interrupt();
                thread.join();
                threadsByNode.remove(name);
            }
        }
    }

    private static void pausePeriodically(List<ProcessIdentity> processes) {
        try {
            while (true) {
                Signal.STOP.send(processes);
                Thread.sleep(PAUSE_TIME);
                Signal.CONT.send(processes);
                Thread.sleep(RUN_TIME);
            }
        } catch (InterruptedException stopRequest) {
            Signal.CONT.send(processes);
        }
    }
}
