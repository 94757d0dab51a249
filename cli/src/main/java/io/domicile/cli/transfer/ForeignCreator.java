package io.domicile.cli.transfer;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Polling;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.OperatorCalls;
import io.domicile.client.PlacementOptions;
import io.domicile.client.RequestOptions;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates a customer whose home is outside its issuing jurisdiction: the issuer creates it without records, and moves it.
 * Idempotency keys let a repeated import finish both steps, and never move a customer that another client has created.
 * Thread-safe.
 */
final class ForeignCreator implements AutoCloseable {
    /** Further moves would only wait in the issuer's queue. */
    private static final int MAX_CONCURRENT_MOVES = 256;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Semaphore movePermits = new Semaphore(MAX_CONCURRENT_MOVES);
    private final Supplier<Router> connector;
    private @Nullable Router adminRouter;

    /** {@code connector} returns a router with role admin. It is called at the first need, and gets no contents. */
    ForeignCreator(Supplier<Router> connector) {
        this.connector = connector;
    }

    /**
     * Returns once the customer has moved to {@code home}, or at once if another client has used its id.
     *
     * @param awaitsKeys as in {@link OperatorCalls#createCustomer}
     * @param beforeMove runs if the customer is one that an import has created, and is still without records
     */
    void createIfMissing(String customerId, String home, boolean awaitsKeys, Runnable beforeMove) {
        DomicileClient issuer = getIssuerClient(customerId, home);
        BlockingClient client = issuer.asBlocking();
        movePermits.acquireUninterruptibly();
        try {
            if (residesAbroad(issuer, customerId)) {
                return;
            }
            Retries.sendRequest(() -> OperatorCalls.createCustomer(
                    client,
                    customerId,
                    issuer.getRegion(),
                    RequestOptions.withIdempotencyKey("import/create/" + home),
                    awaitsKeys));
            beforeMove.run();
            Move move = Retries.sendRequest(() ->
                    client.startMove(customerId, home, PlacementOptions.withIdempotencyKey("import/move/" + home)));
            if (!Polling.waitUntil(Retries.REQUEST_TIMEOUT, POLL_INTERVAL, () -> hasEnded(client, move.moveId()))) {
                throw new DomicileException(
                        ErrorCode.UNAVAILABLE, "move %s to %s has not committed".formatted(move.moveId(), home));
            }
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                throw e;
            }
        } finally {
            movePermits.release();
        }
    }

    private synchronized DomicileClient getIssuerClient(String customerId, String home) {
        if (adminRouter == null) {
            adminRouter = connector.get();
        }
        String issuer = Router.getIssuer(customerId);
        if (!adminRouter.listJurisdictions().contains(issuer)) {
            throw new CommandException(
                    ErrorCode.WRONG_JURISDICTION.getCodeName(),
                    ("the customer does not reside in the jurisdiction of %s, and only %s can create it; import with"
                                    + " --dir, which has the credentials of both")
                            .formatted(home, issuer));
        }
        return adminRouter.getClient(issuer);
    }

    /** The id of a customer who has left must not return to the issuer, so this asks by digest. */
    private static boolean residesAbroad(DomicileClient issuer, String customerId) {
        try {
            return !Retries.sendRequest(() -> issuer.asBlocking().locate(customerId))
                    .jurisdiction()
                    .equals(issuer.getJurisdiction());
        } catch (DomicileException e) {
            if (e.getCode() == ErrorCode.CUSTOMER_NOT_FOUND) {
                return false;
            }
            throw e;
        }
    }

    private static boolean hasEnded(BlockingClient client, String moveId) {
        Move.State state = Retries.sendRequest(() -> client.getMove(moveId)).state();
        return state != Move.State.COPYING && state != Move.State.CUTTING_OVER;
    }

    @Override
    public synchronized void close() {
        if (adminRouter != null) {
            adminRouter.close();
        }
    }
}
