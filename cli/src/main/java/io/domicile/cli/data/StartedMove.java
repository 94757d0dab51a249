package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.cli.operator.MoveCommand;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.PlacementOptions;
import io.domicile.protocol.MoveId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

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

    /** An idempotency key travels with the customer, so {@link #source} may only have replayed another jurisdiction's answer. */
    Move readMove(Router router) {
        try {
            return source.getMove(move.moveId());
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.RECORD_NOT_FOUND) {
                throw e;
            }
            return MoveCommand.readMove(router, move.moveId());
        }
    }

    /** Returns the latest move that brought the customer to its destination, so that the command can be repeated. */
    private static Optional<StartedMove> findArrival(Router router, Function<BlockingClient, StartedMove> starter) {
        List<StartedMove> arrivals = new ArrayList<>();
        DomicileException outage = null;
        for (String jurisdiction : router.listJurisdictions()) {
            try {
                arrivals.add(starter.apply(router.getClient(jurisdiction).asBlocking()));
            } catch (DomicileException e) {
                outage = e.isRetryable() ? e : outage;
            }
        }
        // A source answers only once the destination has confirmed that the customer has not left since.
        if (arrivals.isEmpty() && outage != null) {
            throw outage;
        }
        return arrivals.stream()
                .max(Comparator.comparingInt(
                        started -> MoveId.parse(started.move().moveId()).attempt()));
    }
}
