package io.domicile.server.http;

import io.domicile.transport.Identity;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;

/** Executes complete, authorized requests. */
interface RequestExecutor {
    /** Returns a future that completes within 5 s. An error is either thrown or the future's failure. */
    CompletableFuture<FullHttpResponse> executeRequest(Identity caller, RequestHead head, byte[] body);
}
