package io.domicile.core.peer;

import io.domicile.core.host.Network;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.WriteAheadLog;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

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
    private final Map<Integer, Peer> peersByNodeId = new LinkedHashMap<>();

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
        return peersByNodeId.computeIfAbsent(
                nodeId,
                _ -> new Peer(
                        localShard,
                        settings,
                        clock,
                        counters,
                        network,
                        log,
                        durability,
                        incarnations,
                        session,
                        nodeId));
    }

    public Collection<Peer> getAll() {
        return peersByNodeId.values();
    }

    public WitnessedDisks getWitnessedDisks() {
        return witnessedDisks;
    }

    /** Appends what must survive a truncation of the log to recognize an old disk, this shard's own or another's. */
    public void persistDisks() {
        session.persistLineage();
        getAll().forEach(Peer::persistDisk);
        witnessedDisks.persistAll();
    }
}
