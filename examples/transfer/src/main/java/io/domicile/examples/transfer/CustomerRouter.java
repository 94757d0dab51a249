package io.domicile.examples.transfer;

import io.domicile.client.BlockingClient;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Topology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs a request in the jurisdiction where its customer resides, and retries it. Thread-safe.
 *
 * <p>One process holds a client of each jurisdiction here. A bank would call its application tier in that jurisdiction.
 */
public final class CustomerRouter {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private final Map<String, BlockingClient> clientsByJurisdiction;
    private final String defaultJurisdiction;
    private final List<DomicileClient> clients;
    private final Duration timeout;

    /** Creates a router that retries each request for {@code timeout}. {@code clients} has one per jurisdiction. */
    public CustomerRouter(List<DomicileClient> clients, Duration timeout) {
        this.clientsByJurisdiction =
                clients.stream().collect(Collectors.toMap(DomicileClient::getJurisdiction, DomicileClient::asBlocking));
        this.defaultJurisdiction = clients.get(0).getJurisdiction();
        this.clients = List.copyOf(clients);
        this.timeout = timeout;
    }

    /** Lists all jurisdictions of the deployment, also those without a client here, and those added since the router was created. */
    List<String> listJurisdictions() {
        return clients.stream()
                .flatMap(client -> client.getTopology().jurisdictions().stream())
                .map(Topology.Jurisdiction::name)
                .distinct()
                .toList();
    }

    boolean hasAllClients() {
        return clientsByJurisdiction.keySet().containsAll(listJurisdictions());
    }

    BlockingClient requireClient(String jurisdiction) {
        BlockingClient client = clientsByJurisdiction.get(jurisdiction);
        if (client == null) {
            throw new DomicileException(ErrorCode.WRONG_JURISDICTION, "no client for jurisdiction " + jurisdiction);
        }
        return client;
    }

    /** Writes a record unless it exists, and returns its value. */
    Contents putIfAbsent(String customerId, String key, Contents value) throws InterruptedException {
        try {
            sendRequest(
                    customerId,
                    client -> client.put(customerId, key, value, Condition.IF_ABSENT, RequestOptions.DEFAULT));
            return value;
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CONDITION_FAILED) {
                throw e;
            }
        }
        return sendRequest(customerId, client -> client.get(customerId, key)).value();
    }

    /** Returns the result of {@code request}, which must be idempotent because it is repeated after unknown outcomes. */
    public <T> T sendRequest(String customerId, Function<BlockingClient, T> request) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        // A customer id starts with the jurisdiction that issued it, which has a hint if the customer has moved.
        String issuer = parseIssuer(customerId);
        String jurisdiction = clientsByJurisdiction.containsKey(issuer) ? issuer : defaultJurisdiction;
        Set<String> triedJurisdictions = new HashSet<>();
        DomicileException outage = null;
        while (true) {
            BlockingClient client = requireClient(jurisdiction);
            try {
                return request.apply(client);
            } catch (DomicileException e) {
                boolean isRedirect = e.getCode() == ErrorCode.WRONG_JURISDICTION;
                if (e.getCode() == ErrorCode.UNAVAILABLE) {
                    outage = e;
                }
                if (!(isRedirect || e.isRetryable()) || System.nanoTime() - deadlineNanos >= 0) {
                    throw isRedirect && outage != null ? outage : e;
                }
                if (outage != null && (isRedirect || e.getCode() == ErrorCode.UNAVAILABLE)) {
                    triedJurisdictions.add(jurisdiction);
                    jurisdiction = selectUntriedJurisdiction(e, triedJurisdictions);
                } else {
                    // The hint of a retryable error may be stale, so without a client there the request is retried
                    // here.
                    jurisdiction = isRedirect
                            ? e.getHintJurisdiction().orElse(issuer)
                            : e.getHintJurisdiction()
                                    .filter(clientsByJurisdiction::containsKey)
                                    .orElse(jurisdiction);
                }
                Thread.sleep(RETRY_INTERVAL.toMillis());
            }
        }
    }

    static String parseIssuer(String customerId) {
        return customerId.split(":", 2)[0];
    }

    /** The customer may have left a jurisdiction that is unavailable, so each is asked in turn, the hinted one first. */
    private String selectUntriedJurisdiction(DomicileException error, Set<String> triedJurisdictions) {
        if (triedJurisdictions.size() == clientsByJurisdiction.size()) {
            triedJurisdictions.clear();
        }
        return Stream.concat(error.getHintJurisdiction().stream(), clientsByJurisdiction.keySet().stream())
                .filter(name -> clientsByJurisdiction.containsKey(name) && !triedJurisdictions.contains(name))
                .findFirst()
                .orElseThrow();
    }
}
