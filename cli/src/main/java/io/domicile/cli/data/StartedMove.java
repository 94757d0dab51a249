package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Move;
import io.domicile.client.PlacementOptions;
import io.domicile.protocol.MoveId;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** A move or an erasure, and a client of the jurisdiction that reports its state. */
record StartedMove(BlockingClient source, Move move) {
    /**
     * Starts a move without an idempotency key, or finds the one that a repeated command has started. It locates the customer
     * first: a former jurisdiction would take the request for a repeat of its own old move, if that had the same destination.
     */
    static StartedMove startAtSource(Router router, String customerId, String home, PlacementOptions options) {
        Function<BlockingClient, StartedMove> starter =
                client -> new StartedMove(client, client.startMove(customerId, home, options));
        if (router.listJurisdictions().size() == 1) {
            return starter.apply(
                    router.getClient(router.listJurisdictions().getFirst()).asBlocking());
        }
        String destination = router.getJurisdictionOfRegion(home);
        String current =
                router.route(customerId, client -> client.locate(customerId)).jurisdiction();
        Optional<StartedMove> repeated = current.equals(destination) ? findArrival(router, starter) : Optional.empty();
        return repeated.orElseGet(
                () -> router.routeFrom(current, customerId, client -> starter.apply(client.asBlocking())));
    }

    /** Returns the latest move that brought the customer to its destination, so that the command can be repeated. */
    private static Optional<StartedMove> findArrival(Router router, Function<BlockingClient, StartedMove> starter) {
        return router.listJurisdictions().stream()
                .flatMap(jurisdiction -> {
                    try {
                        return Stream.of(
                                starter.apply(router.getClient(jurisdiction).asBlocking()));
                    } catch (DomicileException e) {
                        if (e.isRetryable()) {
                            throw e;
                        }
                        return Stream.empty();
                    }
                })
                .max(Comparator.comparingInt(
                        started -> MoveId.parse(started.move().moveId()).attempt()));
    }
}
