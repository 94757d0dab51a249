package io.domicile.core.host;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.ShardLeases;
import io.domicile.protocol.wire.ShardStatus;
import java.util.function.Consumer;

/** Receives the one response to a request, on the shard's thread. It must not call back into the shard. */
public interface Responder {
    /** Takes an encoded {@code Response}, which is valid only during the call unless it exceeds 1 MiB. */
    void respond(Slice response);

    /** Adds what only the host knows to the status of a response, before that is encoded. */
    default void addHostState(ShardStatus.Builder status) {}

    /** Asks the node's lease collector, and calls {@code receiver} on the shard's thread. Without one, nothing is renewed. */
    default void renewLeases(ShardLeases leases, Consumer<CollectedRenewals> receiver) {
        receiver.accept(CollectedRenewals.getDefaultInstance());
    }
}
