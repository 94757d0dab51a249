package io.domicile.server.console;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

    private static final Pattern DATA_NAME = Pattern.compile(
            "sample-(?<sampled>.+)\\.json|move-(?<move>\\p{XDigit}{32}-\\d{1,10})-(?<source>.+)\\.json");

    private final Map<String, Resource> resources = new HashMap<>();
    private final List<String> jurisdictions;
    private final DataSource source;

    /** Supplies the JSON documents that change. */
    public interface DataSource {
        CompletableFuture<byte[]> fetchSample(String jurisdiction);

        CompletableFuture<byte[]> fetchMove(String jurisdiction, String moveId);
    }

    /** The body of a response. */
    public record Resource(String contentType, byte[] body) {}

    private record Settings(List<String> jurisdictions, List<Double> latencyBoundsSeconds) {}

    /** Creates a site that sends no request to the cluster until a page polls it. */
    public ConsoleSite(List<String> jurisdictions, DataSource source) {
        this.jurisdictions = jurisdictions;
        this.source = source;
        resources.put("", readFile("index.html", "text/html"));
        resources.put("console.css", readFile("console.css", "text/css"));
        List.of("console.js", "charts.js").forEach(name -> resources.put(name, readFile(name, "text/javascript")));
        resources.put(
                "settings.json",
                wrapJson(StrictJson.encode(new Settings(jurisdictions, NodeMetrics.listLatencyBounds()))));
    }

    /** Returns the resource, or empty if {@code name} is unknown. The name of the page is the empty string. */
    public Optional<CompletableFuture<Resource>> findResource(String name) {
        Matcher data = DATA_NAME.matcher(name);
        if (!data.matches()) {
            return Optional.ofNullable(resources.get(name)).map(CompletableFuture::completedFuture);
        }
        String moveId = data.group("move");
        return Optional.of(data.group(moveId == null ? "sampled" : "source"))
                .filter(jurisdictions::contains)
                .map(jurisdiction ->
                        moveId == null ? source.fetchSample(jurisdiction) : source.fetchMove(jurisdiction, moveId))
                .map(json -> json.thenApply(ConsoleSite::wrapJson));
    }

    private static Resource wrapJson(byte[] json) {
        return new Resource("application/json", json);
    }

    private static Resource readFile(String name, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleSite.class.getResourceAsStream(name), name)) {
            return new Resource(mediaType + "; charset=utf-8", input.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
