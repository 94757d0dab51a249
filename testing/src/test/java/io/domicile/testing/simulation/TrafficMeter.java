package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Counts, between {@link #start} and the query, what each machine sends and with whom it exchanges messages. */
final class TrafficMeter {
    enum Kind {
        /** Frames between the shards of one jurisdiction. */
        SHARD_FRAMES,
        /** Frames across borders. In an idle cluster, those between the catalog's replicas and their witnesses. */
        BORDER_FRAMES,
        /** Requests and responses on client connections. In an idle cluster, those of the catalog agents. */
        CLIENT_MESSAGES
    }

    private static final class Usage {
        final Set<Machine> peers = new HashSet<>();
        int sentCount;
    }

    private record WitnessPair(Machine reporter, Machine witness) {}

    private final Set<WitnessPair> pairsAwaitingReply = new HashSet<>();
    private final Map<Kind, Map<Machine, Usage>> usages = new EnumMap<>(Kind.class);
    private final Set<Machine> inventorySenders = new HashSet<>();
    private boolean started;

    boolean hasSentInventory(Machine machine) {
        return inventorySenders.contains(machine);
    }

    void start() {
        started = true;
    }

    void recordMessage(Kind kind, Machine from, Machine to) {
        if (started && from != to) {
            getUsage(kind, from).sentCount++;
            getUsage(kind, from).peers.add(to);
            getUsage(kind, to).peers.add(from);
        }
    }

    /**
     * Counts the first reply to a disk report at the time of the report. Otherwise network jitter could put the replies
     * of {@code n + 1} periodic reports into an interval of {@code n} periods.
     */
    void recordBorderFrame(Machine from, Machine to, ByteString frame) {
        BorderMessage message = Slice.copyOf(frame).parseMessage(BorderMessage.parser());
        if (message.hasInventoryReply()) {
            inventorySenders.add(from);
        }
        if (message.hasDiskReport()) {
            pairsAwaitingReply.add(new WitnessPair(from, to));
            recordMessage(Kind.BORDER_FRAMES, /* from= */ to, /* to= */ from);
        }
        if (!message.hasDiskReportReply() || !pairsAwaitingReply.remove(new WitnessPair(to, from))) {
            recordMessage(Kind.BORDER_FRAMES, from, to);
        }
    }

    IntSummaryStatistics countPeers(Kind kind, List<SimulatedNode> nodes) {
        return summarize(kind, nodes, usage -> usage.peers.size());
    }

    IntSummaryStatistics countSentMessages(Kind kind, List<SimulatedNode> nodes) {
        return summarize(kind, nodes, usage -> usage.sentCount);
    }

    private IntSummaryStatistics summarize(Kind kind, List<SimulatedNode> nodes, ToIntFunction<Usage> figure) {
        return nodes.stream()
                .mapToInt(node -> figure.applyAsInt(getUsage(kind, node.machine)))
                .summaryStatistics();
    }

    private Usage getUsage(Kind kind, Machine machine) {
        return usages.computeIfAbsent(kind, _ -> new HashMap<>()).computeIfAbsent(machine, _ -> new Usage());
    }
}
