package io.domicile.server.net;

import io.domicile.core.host.Responder;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import java.util.List;

/** Where the connections of a shard deliver what they receive. */
public interface ShardInput {
    /** Hints that requests for these customers follow. */
    default void prefetchCustomers(List<Digest> digests) {}

    void receiveRequest(Request request, Role role, Responder responder);

    /** Returns false if the frame is malformed. */
    boolean receivePeerFrame(int fromNodeId, Slice frame);

    /** Returns false if the frame is malformed. */
    boolean receiveBorderFrame(int fromNodeId, Slice frame);

    /** Asks for one run of the shard's flush after the current batch of events. */
    void requestFlush();
}
