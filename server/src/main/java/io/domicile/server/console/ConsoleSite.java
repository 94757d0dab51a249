package io.domicile.server.console;

import io.domicile.client.DomicileClient;
import io.domicile.server.json.StrictJson;
import io.domicile.server.metrics.NodeMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The console's resources by name, independent of the HTTP server that hosts them. Thread-safe. */
public final class ConsoleSite {
    /** The headers of every response. The page can run only its own script, and can connect only to its origin. */
    public static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; base-uri 'none'; "
                    + "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "Cache-Control",
            "no-store",
            "Referrer-Policy",
            "no-referrer",
            "X-Content-Type-Options",
            "nosniff");

    private final Map<String, Supplier<CompletableFuture<Resource>>> resources = new HashMap<>();

    /** The body of a response. */
    public record Resource(String contentType, byte[] body) {}

    private record Settings(List<String> jurisdictions, List<Double> latencyBoundsSeconds) {}

    /**
     * Creates a site that sends no request to the cluster until a page polls it.
     *
     * @param clients returns the client of one of {@code jurisdictions}, with role admin or node
     */
    public ConsoleSite(List<String> jurisdictions, Function<String, DomicileClient> clients) {
        addConstant("", readFile("index.html", "text/html"));
        addConstant("console.css", readFile("console.css", "text/css"));
        addConstant("console.js", readFile("console.js", "text/javascript"));
        addConstant("settings.json", encodeJson(new Settings(jurisdictions, NodeMetrics.listLatencyBounds())));
        for (String jurisdiction : jurisdictions) {
            Sampler sampler = new Sampler();
            resources.put(
                    "sample-" + jurisdiction + ".json",
                    () -> sampler.takeSample(clients.apply(jurisdiction)).thenApply(ConsoleSite::encodeJson));
        }
    }

    /** Returns the resource, or empty if {@code name} is unknown. The name of the page is the empty string. */
    public Optional<CompletableFuture<Resource>> findResource(String name) {
        return Optional.ofNullable(resources.get(name)).map(Supplier::get);
    }

    private void addConstant(String name, Resource resource) {
        resources.put(name, () -> CompletableFuture.completedFuture(resource));
    }

    private static Resource encodeJson(Object value) {
        return new Resource("application/json", StrictJson.encode(value));
    }

    private static Resource readFile(String name, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleSite.class.getResourceAsStream(name), name)) {
            return new Resource(mediaType + "; charset=utf-8", input.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
