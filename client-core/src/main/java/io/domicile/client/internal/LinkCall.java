package io.domicile.client.internal;

import io.domicile.protocol.wire.Request;

/** A request of the client itself, with one attempt on one link. If the link cannot deliver it, it is rejected. */
abstract class LinkCall extends Call {
    LinkCall(Request request, ShardAddress target) {
        super(request, target);
    }
}
