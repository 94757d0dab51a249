package io.domicile.core.host;

import io.domicile.protocol.wire.Response;

/** Receives the one response to a request, on the shard's thread. It must not call back into the shard. */
public interface Responder {
    void respond(Response response);
}
