package io.domicile.testing.harness;

import io.domicile.protocol.Role;
import io.domicile.testing.harness.RunLog.Check;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Records which customers' markers each node receives and when, and checks each against the allowed set. */
final class TrafficChecker implements FaultProxy.MarkerListener {
    /** The time after SIGCONT in which a gateway may still send what it had checked before SIGSTOP. */
    private static final long RESUME_FLUSH_NANOS = Duration.ofMillis(500).toNanos();

    private record Reception(String node, int customerIndex) {}

    private record Pause(long startNanos, long endNanos) {}

    private final AllowedSets allowedSets;
    private final RunLog log;
    private final Map<Reception, LongSummaryStatistics> timesByReception = new LinkedHashMap<>();
    private final Map<String, Pause> lastPauseByNode = new HashMap<>();

    TrafficChecker(AllowedSets allowedSets, RunLog log) {
        this.allowedSets = allowedSets;
        this.log = log;
    }

    synchronized void recordPause(String node) {
        lastPauseByNode.put(node, new Pause(System.nanoTime(), Long.MAX_VALUE));
    }

    synchronized void recordResume(String node) {
        lastPauseByNode.computeIfPresent(
                node, (_, pause) -> new Pause(pause.startNanos(), System.nanoTime() + RESUME_FLUSH_NANOS));
    }

    @Override
    public synchronized void receiveMarker(Identity sender, Identity receiver, Marker marker, long sentNanos) {
        // A feed reader's cursor can hold a record's key, which is the reader's own to erase.
        if (receiver.role() != Role.NODE || sender.role() == Role.FEED) {
            return;
        }
        long nowNanos = System.nanoTime();
        int customerIndex = marker.customerIndex();
        timesByReception
                .computeIfAbsent(new Reception(receiver.name(), customerIndex), _ -> new LongSummaryStatistics())
                .accept(nowNanos);
        boolean crossesBorder = !sender.jurisdiction().equals(receiver.jurisdiction());
        log.incrementCounter(crossesBorder ? "markers_received_across_borders" : "markers_received_domestically");
        // The one documented exemption: a client's request that was allowed when sent, and then delayed or paused.
        long startNanos = sender.role() == Role.NODE ? nowNanos : getCheckNanos(sender, sentNanos);
        if (!allowedSets.isAllowed(customerIndex, receiver.jurisdiction(), startNanos, nowNanos)) {
            log.reportViolation(
                    Check.TRAFFIC_RESIDENCY,
                    "%s received %s, which %s sent at %s; allowed: %s"
                            .formatted(
                                    receiver.name(),
                                    marker,
                                    sender.name(),
                                    log.formatTime(sentNanos),
                                    allowedSets.describeGrants(customerIndex, log)));
        }
    }

    /** Writes one CSV row per node and customer. */
    synchronized void writeReceptions(Path file) throws IOException {
        List<String> rows = new ArrayList<>(List.of("node,customer_index,marker_count,first_time,last_time"));
        timesByReception.forEach((reception, times) -> rows.add("%s,%d,%d,%s,%s"
                .formatted(
                        reception.node(),
                        reception.customerIndex(),
                        times.getCount(),
                        log.formatTime(times.getMin()),
                        log.formatTime(times.getMax()))));
        Files.write(file, rows);
    }

    /** Returns when a client last ran before it sent a request. Only gateways are paused, with their nodes. */
    private long getCheckNanos(Identity client, long sentNanos) {
        Pause pause = lastPauseByNode.get(client.name());
        return pause != null && sentNanos <= pause.endNanos() ? Math.min(sentNanos, pause.startNanos()) : sentNanos;
    }
}
