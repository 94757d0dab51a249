package io.domicile.cli.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.transport.Credentials;
import io.domicile.transport.TlsContexts;
import io.netty.util.NetUtil;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the admin API of one jurisdiction, on whichever node answers. Thread-safe. */
public final class AdminClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(60);
    /** A read that takes longer is also sent to the next node. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    private static final int MAX_NODES_PER_REGION = 4;

    private final String jurisdiction;
    private final Supplier<Topology> topologySource;
    private final HttpClient http;
    private volatile String preferredNode = "";

    private record Answer(
            Topology.Node node,
            @Nullable HttpResponse<byte[]> response,
            @Nullable Throwable error) {}

    AdminClient(String jurisdiction, Supplier<Topology> topologySource, CredentialFiles files) {
        this.jurisdiction = jurisdiction;
        this.topologySource = topologySource;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT)
                .sslContext(TlsContexts.createJdkClientContext(Credentials.load(files.ca(), files.cert(), files.key())))
                .build();
    }

    /** Prefers the answer of a node that finds the jurisdiction serving, since another node may only be cut off. */
    public ClusterStatus fetchStatus() {
        return parseStatus(fetchResource(
                "/v1/status",
                body -> parseStatus(body).jurisdictions().getFirst().serving()));
    }

    /** Returns the first body that {@code isFinal} accepts, or else the first that any node has sent. */
    public byte[] fetchResource(String path, Predicate<byte[]> isFinal) {
        return sendRequest(path, HttpRequest.newBuilder().timeout(READ_TIMEOUT), HEDGE_DELAY, isFinal);
    }

    public <T> T executeRequest(AdminRequest request, Class<T> resultType) {
        HttpRequest.Builder post = HttpRequest.newBuilder()
                .timeout(CHANGE_TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(StrictJson.encode(request)));
        return StrictJson.parseUnbounded(sendRequest("/v1/admin", post, CHANGE_TIMEOUT, _ -> true), resultType);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The queue receives every result and error.
    private byte[] sendRequest(
            String path, HttpRequest.Builder request, Duration hedgeDelay, Predicate<byte[]> isFinal) {
        Iterator<Topology.Node> nodes = listCandidates().iterator();
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        List<String> errors = new ArrayList<>();
        byte[] fallback = null;
        for (int pendingCount = 0; nodes.hasNext() || pendingCount > 0; ) {
            if (nodes.hasNext()) {
                Topology.Node node = nodes.next();
                URI uri = URI.create("https://" + NetUtil.toSocketAddressString(node.host(), node.httpPort()) + path);
                http.sendAsync(request.uri(uri).build(), HttpResponse.BodyHandlers.ofByteArray())
                        .whenComplete((response, error) -> answers.add(new Answer(node, response, error)));
                pendingCount++;
            }
            // With an answer in hand, it asks all other nodes at once, and does not wait for their timeouts.
            Answer answer = pollAnswer(answers, fallback != null && nodes.hasNext() ? Duration.ZERO : hedgeDelay);
            if (answer == null && fallback != null && !nodes.hasNext()) {
                return fallback;
            } else if (answer == null) {
                continue;
            }
            pendingCount--;
            HttpResponse<byte[]> response = answer.response();
            if (response == null) {
                errors.add(answer.node().name() + " (" + describeError(requireNonNull(answer.error())) + ")");
            } else if (response.statusCode() != HttpURLConnection.HTTP_OK) {
                ProblemJson problem = StrictJson.parse(response.body(), ProblemJson.class);
                throw new CommandException(problem.code(), problem.detail());
            } else if (isFinal.test(response.body())) {
                preferredNode = answer.node().name();
                return response.body();
            } else if (fallback == null) {
                preferredNode = answer.node().name();
                fallback = response.body();
            }
        }
        if (fallback == null) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "no node answered at its http_port: " + String.join(", ", errors));
        }
        return fallback;
    }

    /** Lists the node that answered last, and then the others, alternating between the regions. */
    private List<Topology.Node> listCandidates() {
        Map<Topology.Node, Integer> ranks = new LinkedHashMap<>();
        for (Topology.Region region : topologySource
                .get()
                .findJurisdiction(jurisdiction)
                .orElseThrow()
                .regions()) {
            List<Topology.Node> members = region.nodes().stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(members);
            for (int index = 0; index < members.size(); index++) {
                ranks.put(members.get(index), members.get(index).name().equals(preferredNode) ? -1 : index);
            }
        }
        return ranks.entrySet().stream()
                .filter(entry -> entry.getValue() < MAX_NODES_PER_REGION)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static @Nullable Answer pollAnswer(BlockingQueue<Answer> answers, Duration timeout) {
        try {
            return answers.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException(CommandException.INTERRUPTED, "the command was interrupted", e);
        }
    }

    /** The JDK reports a refused connection without a message. */
    private static String describeError(Throwable error) {
        Throwable cause = error instanceof CompletionException ? requireNonNull(error.getCause()) : error;
        return requireNonNullElse(cause.getMessage(), "no connection");
    }

    private static ClusterStatus parseStatus(byte[] body) {
        return StrictJson.parseUnbounded(body, ClusterStatus.class);
    }
}
