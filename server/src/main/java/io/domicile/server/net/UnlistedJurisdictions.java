package io.domicile.server.net;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.transport.Identity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The jurisdictions whose authority this node lacks, and whose nodes have recently dialed its border port. Thread-safe. */
public final class UnlistedJurisdictions {
    private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Identity localIdentity;
    private final Map<String, Long> lastDialNanos = new TreeMap<>();

    public UnlistedJurisdictions(Identity localIdentity) {
        this.localIdentity = localIdentity;
    }

    /** Notes the unverified subject of a refused certificate, if it names a foreign node of this cluster. */
    public synchronized void recordRefusal(Identity peer) {
        List<String> names = listNames();
        if (peer.clusterId().equals(localIdentity.clusterId())
                && peer.role() == Role.NODE
                && Topology.isValidName(peer.jurisdiction())
                && !peer.jurisdiction().equals(localIdentity.jurisdiction())
                && (names.size() < Limits.MAX_JURISDICTIONS || names.contains(peer.jurisdiction()))) {
            lastDialNanos.put(peer.jurisdiction(), System.nanoTime());
        }
    }

    synchronized List<String> listNames() {
        lastDialNanos.values().removeIf(nanos -> System.nanoTime() - nanos > RETENTION_NANOS);
        return List.copyOf(lastDialNanos.keySet());
    }
}
