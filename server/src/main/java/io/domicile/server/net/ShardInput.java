package io.domicile.server.net;

import io.domicile.core.host.Responder;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import java.util.List;

/** Where the connections of a shard deliver what they receive. */
public interface ShardInput {
    /** Runs {@code submitter}, which passes any of {@code batch} to {@link #receiveRequest}. */
    void receiveBatch(List<RequestView> batch, Runnable submitter);

    void receiveRequest(RequestView request, Role role, Responder responder);

    /** Returns false if the frame is malformed. */
    boolean receivePeerFrame(int fromNodeId, Slice frame);

    /** Returns false if the frame is malformed. */
    boolean receiveBorderFrame(int fromNodeId, Slice frame);

    /** Asks for one run of the shard's flush after the current batch of events. */
    void requestFlush();
}
