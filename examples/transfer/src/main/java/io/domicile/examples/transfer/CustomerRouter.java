package io.domicile.examples.transfer;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs a request in the jurisdiction where its customer resides, and retries it. Thread-safe.
 *
 * <p>One process holds a client of each jurisdiction here. A bank would call its application tier in that jurisdiction.
 */
public final class CustomerRouter {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private final Map<String, BlockingClient> clientsByJurisdiction;
    private final String defaultJurisdiction;
    private final Duration timeout;

    /** Creates a router that retries each request for {@code timeout}. {@code clients} has one per jurisdiction. */
    public CustomerRouter(List<DomicileClient> clients, Duration timeout) {
        this.clientsByJurisdiction =
                clients.stream().collect(Collectors.toMap(DomicileClient::getJurisdiction, DomicileClient::asBlocking));
        this.defaultJurisdiction = clients.get(0).getJurisdiction();
        this.timeout = timeout;
    }

    /** Returns the result of {@code request}, which must be idempotent because it is repeated after unknown outcomes. */
    public <T> T sendRequest(String customerId, Function<BlockingClient, T> request) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        // A customer id starts with the jurisdiction that issued it, which has a hint if the customer has moved.
        String issuer = customerId.split(":", 2)[0];
        String jurisdiction = clientsByJurisdiction.containsKey(issuer) ? issuer : defaultJurisdiction;
        while (true) {
            BlockingClient client = clientsByJurisdiction.get(jurisdiction);
            if (client == null) {
                throw new DomicileException(ErrorCode.WRONG_JURISDICTION, "no client for jurisdiction " + jurisdiction);
            }
            try {
                return request.apply(client);
            } catch (DomicileException e) {
                boolean isRedirect = e.getCode() == ErrorCode.WRONG_JURISDICTION;
                if (!(isRedirect || e.isRetryable()) || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
                // The hint of a retryable error may be stale, so without a client there the request is retried here.
                jurisdiction = isRedirect
                        ? e.getHintJurisdiction().orElse(issuer)
                        : e.getHintJurisdiction()
                                .filter(clientsByJurisdiction::containsKey)
                                .orElse(jurisdiction);
                Thread.sleep(RETRY_INTERVAL.toMillis());
            }
        }
    }
}
