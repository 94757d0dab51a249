package io.domicile.core.host;

import io.domicile.protocol.codec.Slice;

/** Receives the one response to a request, on the shard's thread. It must not call back into the shard. */
public interface Responder {
    /** Takes an encoded {@code Response}, which is valid only during the call. */
    void respond(Slice response);
}
