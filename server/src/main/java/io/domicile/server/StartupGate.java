package io.domicile.server;

import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Delays the handshakes of clients until a starting shard has caught up. In its first seconds the shard's thread loads
 * classes, opens links and applies the missed entries, so a request would wait there for up to 400 ms. A client that has
 * no connection uses the other replicas instead. Only the shard's event loop calls it.
 */
final class StartupGate {
    /** A shard that is rebuilding or isolated must still answer, within a request's timeout. */
    static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    static final int MAX_WAITING_HANDSHAKES = 4_096;

    private final LongSupplier nanoClock;
    private final BooleanSupplier isCaughtUp;
    private final long startNanos;
    private final List<Runnable> waitingActivations = new ArrayList<>();
    private final CompletableFuture<Void> opening = new CompletableFuture<>();

    StartupGate(LongSupplier nanoClock, BooleanSupplier isCaughtUp) {
        this.nanoClock = nanoClock;
        this.isCaughtUp = isCaughtUp;
        startNanos = nanoClock.getAsLong();
    }

    /** Runs {@code activation} now or in a later {@link #tick}. Links, operators and topology queries never wait. */
    void admit(Hello hello, Role role, Runnable activation) {
        boolean carriesTraffic = hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT
                && hello.getPartitionCount() > 0
                && role != Role.ADMIN
                && role != Role.OPERATOR;
        if (opening.isDone() || !carriesTraffic || waitingActivations.size() >= MAX_WAITING_HANDSHAKES) {
            activation.run();
        } else {
            waitingActivations.add(activation);
        }
    }

    /** Completes when the gate opens. Any thread may call it. */
    CompletableFuture<Void> getOpening() {
        return opening;
    }

    void tick() {
        if (!opening.isDone() && (nanoClock.getAsLong() - startNanos >= MAX_DELAY_NANOS || isCaughtUp.getAsBoolean())) {
            opening.complete(null);
            waitingActivations.forEach(Runnable::run);
            waitingActivations.clear();
        }
    }
}
