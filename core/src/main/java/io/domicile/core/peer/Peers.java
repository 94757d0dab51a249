package io.domicile.core.peer;

import io.domicile.core.host.Network;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.OriginalDisk;
import io.domicile.storage.LogPriority;
import io.domicile.storage.WriteAheadLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Every peer that this shard has had contact with, and the disks abroad of which it is a witness. */
public final class Peers {
    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Network network;
    private final WriteAheadLog log;
    private final Durability durability;
    private final Incarnations incarnations;
    private final Session session;
    private final WitnessedDisks witnessedDisks;
    private final Int2ObjectMap<Peer> peersByNodeId = new Int2ObjectOpenHashMap<>();
    private final List<Peer> peers = new ArrayList<>();

    public Peers(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Network network,
            WriteAheadLog log,
            Durability durability,
            Incarnations incarnations,
            Session session) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.network = network;
        this.log = log;
        this.durability = durability;
        this.incarnations = incarnations;
        this.session = session;
        witnessedDisks = new WitnessedDisks(counters, durability);
    }

    public Peer get(int nodeId) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer == null) {
            peer = new Peer(
                    localShard, settings, clock, counters, network, log, durability, incarnations, session, nodeId);
            peersByNodeId.put(nodeId, peer);
            peers.add(peer);
        }
        return peer;
    }

    /** Lists the originals of which the disk of {@code holder} is a copy, as far as its node has reported them. */
    public List<OriginalDisk> listOriginals(Holder holder) {
        if (holder.getNodeId() == localShard.getNodeId()) {
            return holder.getDiskId() == localShard.getDiskId()
                    ? session.getLineage().getOriginalsList()
                    : List.of();
        }
        Peer peer = peersByNodeId.get(holder.getNodeId());
        return peer != null && peer.getDiskId() == holder.getDiskId()
                ? peer.getLastReply().getLineage().getOriginalsList()
                : List.of();
    }

    /** Sends the frames of the batch, with the messages whose wait for the write-ahead log has ended. */
    public void flush() {
        for (int index = 0; index < peers.size(); index++) {
            peers.get(index).flush();
        }
    }

    /** Sends the appends that wait for other messages, so that {@link Network#getPendingMillis} covers their contents. */
    public void flushDelayedAppends() {
        for (int index = 0; index < peers.size(); index++) {
            peers.get(index).flushReplication();
        }
    }

    public Collection<Peer> getAll() {
        return peers;
    }

    public WitnessedDisks getWitnessedDisks() {
        return witnessedDisks;
    }

    /**
     * Stores the positions that peers have reported, so that this shard recognizes a rollback after its own restart too.
     * On a full disk they would use up the space of erasures, so they stop at half of it until the shutdown.
     */
    public void persistDuePositions(boolean isShuttingDown) {
        if (isShuttingDown ? log.hasCapacity() : log.hasSpaceFor(LogPriority.PERIODIC)) {
            long nowMillis = clock.getNowMillis();
            for (int index = 0; index < peers.size(); index++) {
                peers.get(index).getDiskRecord().persistPositionIfDue(nowMillis);
            }
        }
    }

    /** Appends what must survive a truncation of the log to recognize an old disk, this shard's own or another's. */
    public void persistDisks() {
        session.persistLineage();
        getAll().forEach(peer -> peer.getDiskRecord().persistRecord());
        witnessedDisks.persistAll();
    }
}
