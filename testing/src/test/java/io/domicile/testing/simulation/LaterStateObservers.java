package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.DiskReport;
import io.domicile.protocol.wire.PeerFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds, from the delivered frames alone, the shards that have seen a later state of a node than that of one moment. The
 * product promises to detect an unflagged return to that moment if one of them is reachable.
 */
final class LaterStateObservers implements SimulatedShard.FrameListener {
    /** A peer stores what it has seen within 100 ms, and a witness within 500 ms. */
    private static final int PEER_STORAGE_TICK_COUNT = 12;

    private static final int WITNESS_STORAGE_TICK_COUNT = 55;
    private static final int POLL_MILLIS = 20;

    /** One process of a shard that has seen a later state. */
    private static final class Observation {
        final int lossCount;

        /** The position of the observer's own log from which a restart must not make it forget. */
        long storedPosition = Long.MAX_VALUE;

        Observation(int lossCount) {
            this.lossCount = lossCount;
        }
    }

    private final Cluster cluster;
    private final SimulatedNode node;
    private final boolean isPresentLineage;
    private final boolean isFirstLineage;
    private final int startCount;
    private final int lossCount;
    private final Map<SimulatedShard, Long> positions = new HashMap<>();
    private final Map<SimulatedShard, PeerFrame> lastHeartbeats = new HashMap<>();
    private final Map<SimulatedShard, Observation> observations = new LinkedHashMap<>();

    /**
     * Starts to watch the frames of {@code node}. A witness can order two states of one lineage, and knows that a node's
     * first lineage precedes all others.
     */
    LaterStateObservers(Cluster cluster, SimulatedNode node, boolean isPresentLineage, boolean isFirstLineage) {
        this.isPresentLineage = isPresentLineage;
        this.isFirstLineage = isFirstLineage;
        this.cluster = cluster;
        this.node = node;
        startCount = node.getStartCount();
        lossCount = node.lossCount;
        node.getShards().forEach(shard -> positions.put(shard, shard.log.getLastPosition()));
        cluster.frameListeners.add(this);
    }

    /** Stops watching, and lists the observers that still have to know the later state. Their processes may have ended. */
    List<SimulatedShard> finishObservation() {
        cluster.frameListeners.remove(this);
        return observations.keySet().stream().filter(this::mustRemember).toList();
    }

    @Override
    public void observeFrame(SimulatedShard sender, SimulatedShard receiver, boolean crossesBorder, ByteString frame) {
        if (sender.node != node && receiver.node != node) {
            return;
        }
        if (crossesBorder) {
            BorderMessage message = Slice.copyOf(frame).parseMessage(BorderMessage.parser());
            boolean isComparable = (isPresentLineage && node.lossCount == lossCount)
                    || (isFirstLineage && message.getDiskReport().hasParentLineageId());
            if (sender.node == node
                    && message.hasDiskReport()
                    && isComparable
                    && node.hasJoinedCluster()
                    && describesState(sender, message.getDiskReport())) {
                observePosition(
                        sender, message.getDiskReport().getDurablePosition(), receiver, WITNESS_STORAGE_TICK_COUNT);
            }
            return;
        }
        PeerFrame peerFrame = Slice.copyOf(frame).parseMessage(PeerFrame.parser());
        if (receiver.node == node && peerFrame.hasHeartbeat()) {
            lastHeartbeats.put(sender, peerFrame);
        } else if (sender.node == node && isInSession(peerFrame, lastHeartbeats.get(receiver))) {
            observePosition(sender, peerFrame.getDurablePosition(), receiver, PEER_STORAGE_TICK_COUNT);
        }
    }

    /** Only a report from before the shard's first entry may be empty, so any later one counts despite that flag. */
    private static boolean describesState(SimulatedShard sender, DiskReport report) {
        return !report.getEmpty() || report.getDurablePosition() >= sender.firstEntryPosition;
    }

    private static boolean isInSession(PeerFrame frame, PeerFrame reverseFrame) {
        return reverseFrame != null
                && reverseFrame.getPeerSession() == frame.getSession()
                && reverseFrame.getSession() == frame.getPeerSession()
                && reverseFrame.getIncarnation() == frame.getIncarnation();
    }

    private void observePosition(SimulatedShard sender, long position, SimulatedShard receiver, int storageTickCount) {
        boolean isLater = sender.startNumber > startCount || position > positions.getOrDefault(sender, Long.MAX_VALUE);
        if (isLater && !observations.containsKey(receiver)) {
            observations.put(receiver, new Observation(receiver.node.lossCount));
            pollStorage(receiver, receiver.writableTickCount + storageTickCount);
        }
    }

    private void pollStorage(SimulatedShard observer, long requiredTickCount) {
        if (observer.writableTickCount >= requiredTickCount) {
            observations.get(observer).storedPosition = observer.log.getLastPosition();
        } else if (!observer.isStopped()) {
            cluster.environment.events.scheduleMillis(POLL_MILLIS, () -> pollStorage(observer, requiredTickCount));
        }
    }

    private boolean mustRemember(SimulatedShard observer) {
        Observation observation = observations.get(observer);
        return observation.lossCount == observer.node.lossCount
                && (!observer.isStopped() || observer.log.getDurablePosition() >= observation.storedPosition);
    }
}
