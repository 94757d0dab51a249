package io.domicile.cli.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.http.HttpApi;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.net.HttpCall;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the admin API of one jurisdiction, on whichever node answers. Thread-safe. */
public final class AdminClient implements AutoCloseable {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(60);
    /** A read that takes longer is also sent to the next node. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    /** A node's survey waits for the unreachable shards, so its answer can come this long after that of a node that is cut off. */
    private static final Duration BETTER_ANSWER_TIMEOUT = HttpApi.REQUEST_TIMEOUT.plusSeconds(1);

    /** Until then, a retryable refusal leads to the next node. A node that is cut off refuses after 15 s. */
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(25);

    private static final int MAX_NODES_PER_REGION = 4;

    private final String jurisdiction;
    private final Supplier<Topology> topologySource;
    private final Transport transport;
    private final EventLoopGroup loops = EventLoops.createGroup("admin", 1);
    private volatile String preferredNode = "";

    private record Answer(
            Topology.Node node,
            HttpCall.@Nullable Result response,
            @Nullable Throwable error) {}

    /** Sends a request as {@link HttpCall#sendRequest} does. */
    interface Transport {
        CompletableFuture<HttpCall.Result> sendRequest(
                EventLoop loop, Topology.Node node, String path, byte[] body, Runnable onSend);
    }

    AdminClient(String jurisdiction, Supplier<Topology> topologySource, CredentialFiles files) {
        this(jurisdiction, topologySource, createTransport(files));
    }

    AdminClient(String jurisdiction, Supplier<Topology> topologySource, Transport transport) {
        this.jurisdiction = jurisdiction;
        this.topologySource = topologySource;
        this.transport = transport;
    }

    private static Transport createTransport(CredentialFiles files) {
        TlsContexts tls = TlsContexts.createLocal(Credentials.load(files.ca(), files.cert(), files.key()));
        return (loop, node, path, body, onSend) -> HttpCall.sendRequest(loop, tls, node, path, body, onSend);
    }

    /** Prefers the answer of a node that finds the jurisdiction serving, since another node may only be cut off. */
    public ClusterStatus fetchStatus() {
        return parseStatus(fetchResource(
                "/v1/status",
                body -> parseStatus(body).jurisdictions().getFirst().serving()));
    }

    /** Returns the first body that {@code isFinal} accepts, or else the first that any node has sent. */
    public byte[] fetchResource(String path, Predicate<byte[]> isFinal) {
        return sendRequest(path, new byte[0], READ_TIMEOUT, HEDGE_DELAY, isFinal, new AtomicInteger());
    }

    public <T> T executeRequest(AdminRequest request, Class<T> resultType) {
        if (preferredNode.isEmpty()) {
            // Selects a node that has a quorum. One that is cut off would answer unavailable.
            fetchStatus();
        }
        AtomicInteger unknownAttemptCount = new AtomicInteger();
        try {
            return StrictJson.parseAnswer(
                    sendRequest(
                            "/v1/admin",
                            StrictJson.encode(request),
                            CHANGE_TIMEOUT,
                            CHANGE_TIMEOUT,
                            _ -> true,
                            unknownAttemptCount),
                    resultType);
        } catch (CommandException e) {
            if (AdminRequest.isRead(request)
                    || unknownAttemptCount.get() == 0
                    || e.getCode().equals(CommandException.OUTCOME_UNKNOWN)) {
                throw e;
            }
            throw new CommandException(
                    CommandException.OUTCOME_UNKNOWN,
                    "an attempt may have taken effect, so repeat the command: " + e.getMessage(),
                    e);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The thread is a daemon.
    public void close() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The queue receives every result and error.
    private byte[] sendRequest(
            String path,
            byte[] body,
            Duration timeout,
            Duration hedgeDelay,
            Predicate<byte[]> isFinal,
            AtomicInteger unknownAttemptCount) {
        Iterator<Topology.Node> nodes = listCandidates().iterator();
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        List<String> errors = new ArrayList<>();
        byte[] fallback = null;
        CommandException refusal = null;
        long startNanos = System.nanoTime();
        for (int pendingCount = 0; nodes.hasNext() || pendingCount > 0; ) {
            if (nodes.hasNext()) {
                Topology.Node node = nodes.next();
                transport
                        .sendRequest(loops.next(), node, path, body, unknownAttemptCount::incrementAndGet)
                        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                        .whenComplete((response, error) -> answers.add(new Answer(node, response, error)));
                pendingCount++;
            }
            // With an answer in hand, it asks all other nodes at once, and does not wait for their timeouts.
            Duration fallbackDelay = nodes.hasNext() ? Duration.ZERO : BETTER_ANSWER_TIMEOUT;
            Answer answer = pollAnswer(answers, fallback == null ? hedgeDelay : fallbackDelay);
            if (answer == null && fallback != null && !nodes.hasNext()) {
                return fallback;
            } else if (answer == null) {
                continue;
            }
            pendingCount--;
            HttpCall.Result response = answer.response();
            if (response == null) {
                errors.add(answer.node().name() + " (" + describeError(requireNonNull(answer.error())) + ")");
            } else if (response.status() != HttpURLConnection.HTTP_OK) {
                ProblemJson problem = StrictJson.parseAnswer(response.body(), ProblemJson.class);
                refusal = new CommandException(problem.code(), problem.detail());
                boolean isUnknown = problem.code().equals(CommandException.OUTCOME_UNKNOWN);
                if (!isUnknown) {
                    unknownAttemptCount.decrementAndGet();
                }
                boolean isLocalRefusal = isUnknown
                        || response.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                        || response.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code();
                if (!isLocalRefusal || System.nanoTime() - startNanos > FAILOVER_TIMEOUT.toNanos()) {
                    throw refusal;
                }
            } else if (isFinal.test(response.body())) {
                preferredNode = answer.node().name();
                return response.body();
            } else if (fallback == null) {
                preferredNode = answer.node().name();
                fallback = response.body();
            }
        }
        if (fallback == null) {
            throw refusal != null
                    ? refusal
                    : new CommandException(
                            CommandException.UNAVAILABLE,
                            "no node answered at its http_port: " + String.join(", ", errors));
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

    /** TLS errors state their reason only in the innermost cause. */
    static String describeError(Throwable error) {
        return error.getCause() != null
                ? describeError(error.getCause())
                : requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    }

    private static ClusterStatus parseStatus(byte[] body) {
        return StrictJson.parseAnswer(body, ClusterStatus.class);
    }
}
