package io.domicile.client;

import io.domicile.transport.Connector;
import io.domicile.transport.Connector.ClusterDescription;
import io.domicile.transport.Hosts;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Learns the topology from whichever seed endpoint answers first. */
final class SeedResolver {
    private static final Pattern ENDPOINT = Pattern.compile("(?<host>\\[[^\\]]+]|[^:/]+):(?<port>[0-9]{1,5})");

    private record Endpoint(String host, int port) {}

    private SeedResolver() {}

    /** Blocks until one endpoint has answered, or all have failed or timed out. */
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    static ClusterDescription describeCluster(Connector connector, EventLoop loop, List<String> endpoints) {
        List<Endpoint> addresses =
                endpoints.stream().distinct().map(SeedResolver::parseEndpoint).toList();
        CompletableFuture<ClusterDescription> result = new CompletableFuture<>();
        // Only the listeners use it, and they all run on the loop.
        List<String> errors = new ArrayList<>();
        for (Endpoint address : addresses) {
            Future<ClusterDescription> answer = connector.describeCluster(loop, address.host(), address.port());
            answer.addListener(done -> {
                if (answer.isSuccess()) {
                    result.complete(answer.getNow());
                    return;
                }
                errors.add(address.host() + ":" + address.port() + " (" + describeError(answer.cause()) + ")");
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

    private static Endpoint parseEndpoint(String text) {
        Matcher matcher = ENDPOINT.matcher(text);
        int port = matcher.matches() ? Integer.parseInt(matcher.group("port")) : 0;
        if (port < 1 || port > 0xFFFF) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT, "endpoint '" + text + "' must have the form host:port");
        } else if (!Hosts.isValid(matcher.group("host"))) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT, "the host of endpoint '" + text + "' must be " + Hosts.SYNTAX);
        }
        return new Endpoint(matcher.group("host"), port);
    }
}
