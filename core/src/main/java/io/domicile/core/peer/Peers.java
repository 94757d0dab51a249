package io.domicile.core.peer;

import io.domicile.core.runtime.ShardContext;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Every peer that this shard has had contact with, and the disks abroad of which it is a witness. */
public final class Peers {
    private final ShardContext context;
    private final Session session;
    private final WitnessedDisks witnessedDisks;
    private final Map<Integer, Peer> peersByNodeId = new LinkedHashMap<>();

    public Peers(ShardContext context, Session session) {
        this.context = context;
        this.session = session;
        witnessedDisks = new WitnessedDisks(context);
    }

    public Peer get(int nodeId) {
        return peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer(context, session, nodeId));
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
