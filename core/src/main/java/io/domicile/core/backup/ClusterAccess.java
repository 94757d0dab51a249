package io.domicile.core.backup;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.function.Consumer;

/** The client of an agent's shard. Each request gets one response, later and on the shard's thread. An error is a failure. */
public interface ClusterAccess {
    /** Returns the newest maps that the client knows. */
    Topology getTopology();

    /** Asks a node for its maps. */
    void refreshTopology(int nodeId);

    /** Sends a request to a replica of its digest's partition. */
    void sendToPartition(Request request, Consumer<Response> receiver);

    /** Sends a request to the node's shard that has the index of this one. */
    void sendToShard(int nodeId, Request request, Consumer<Response> receiver);
}
