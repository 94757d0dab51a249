package io.domicile.client;

import io.domicile.transport.Connector;
import io.domicile.transport.Connector.ClusterDescription;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Learns the topology from whichever seed endpoint answers first. */
final class SeedResolver {
    private SeedResolver() {}

    /** Blocks until one endpoint has answered, or all have failed or timed out. */
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    static ClusterDescription describeCluster(Connector connector, EventLoop loop, List<String> endpoints) {
        List<URI> addresses =
                endpoints.stream().distinct().map(SeedResolver::parseEndpoint).toList();
        CompletableFuture<ClusterDescription> result = new CompletableFuture<>();
        // Only the listeners use it, and they all run on the loop.
        List<String> errors = new ArrayList<>();
        for (URI address : addresses) {
            Future<ClusterDescription> answer = connector.describeCluster(loop, address.getHost(), address.getPort());
            answer.addListener(done -> {
                if (answer.isSuccess()) {
                    result.complete(answer.getNow());
                    return;
                }
                errors.add(address.getAuthority() + " (" + describeError(answer.cause()) + ")");
                if (errors.size() == addresses.size()) {
                    result.completeExceptionally(new DomicileException(
                            ErrorCode.UNAVAILABLE, "no endpoint accepted the client: " + String.join(", ", errors)));
                }
            });
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof DomicileException cause ? cause.copyWithStackTrace() : e;
        }
    }

    /** TLS errors state their reason only in the innermost cause. */
    private static String describeError(Throwable error) {
        Throwable cause = error.getCause();
        return cause == null ? error.getClass().getSimpleName() + ": " + error.getMessage() : describeError(cause);
    }

    private static URI parseEndpoint(String endpoint) {
        try {
            URI address = new URI("tcp://" + endpoint);
            if (address.getHost() != null
                    && address.getPort() >= 1
                    && address.getPort() <= 0xFFFF
                    && endpoint.equals(address.getHost() + ":" + address.getPort())) {
                return address;
            }
            throw new URISyntaxException(endpoint, "expected host:port");
        } catch (URISyntaxException e) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT, "endpoint '" + endpoint + "' must have the form host:port");
        }
    }
}
