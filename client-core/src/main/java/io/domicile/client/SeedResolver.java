package io.domicile.client;

import io.domicile.client.internal.SharedTopology;
import io.domicile.transport.Connector;
import io.domicile.transport.Connector.ClusterDescription;
import io.domicile.transport.Hosts;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns the topology from whichever seed endpoint answers first. */
final class SeedResolver {
    private static final Logger LOG = LoggerFactory.getLogger(SeedResolver.class);

    /** It exceeds the interval at which a client asks the nodes of its map for a newer one. */
    private static final long WATCH_INTERVAL_SECONDS = 6;

    private static final Pattern ENDPOINT = Pattern.compile("(?<host>\\[[^\\]]+]|[^:/]+):(?<port>[0-9]{1,5})");

    private record Endpoint(String host, int port) {}

    private SeedResolver() {}

    /** Blocks until one endpoint has answered, or all have failed or timed out. */
    static ClusterDescription describeCluster(Connector connector, EventLoop loop, List<String> endpoints) {
        try {
            return askEndpoints(connector, loop, endpoints).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof DomicileException cause ? cause.copyWithStackTrace() : e;
        }
    }

    /** Until the result is canceled, it asks the endpoints again whenever no node of {@code topology} answers, since all may have been replaced. */
    static Future<?> watchEndpoints(
            Connector connector, EventLoop loop, List<String> endpoints, SharedTopology topology) {
        Runnable check = () -> {
            if (!topology.takeAnswer()) {
                var unused = askEndpoints(connector, loop, endpoints)
                        .thenAccept(description -> topology.mergeTopology(description.getTopology()))
                        .exceptionally(error -> {
                            LOG.debug("The endpoints have sent no map of this cluster: {}", error.toString());
                            return null;
                        });
            }
        };
        return loop.scheduleWithFixedDelay(check, WATCH_INTERVAL_SECONDS, WATCH_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    private static CompletableFuture<ClusterDescription> askEndpoints(
            Connector connector, EventLoop loop, List<String> endpoints) {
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
        return result;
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
