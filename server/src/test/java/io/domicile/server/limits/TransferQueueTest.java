package io.domicile.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransferQueueTest {
    private static final int VALUE_BYTES = 4 << 20;
    private static final long TIMEOUT_MILLIS = 3_000;

    private long nowNanos;
    private final MemoryBudget budget = new MemoryBudget(16L * VALUE_BYTES, () -> nowNanos);
    private final TransferQueue queue = new TransferQueue();
    private final List<Caller> callers = new ArrayList<>();

    /** A connection that requests a value, and never reads it. */
    private final class Caller {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final CompletableFuture<String> result;
        boolean hasStarted;

        Caller(String user, CompletableFuture<String> execution) {
            channel.freezeTime();
            callers.add(this);
            result = queue.runTransfer(
                    channel, budget.openAccount(user, channel::close), VALUE_BYTES, TIMEOUT_MILLIS, () -> {
                        hasStarted = true;
                        return execution;
                    });
        }
    }

    @Test
    void servesAThirdUserBesideTwoThatDoNotRead() {
        assertThat(addCallers("first", 250))
                .filteredOn(caller -> caller.hasStarted)
                .hasSize(8);
        assertThat(addCallers("second", 250))
                .filteredOn(caller -> caller.hasStarted)
                .hasSize(4);

        assertThat(addCallers("third", 2)).allMatch(caller -> caller.hasStarted);
    }

    @Test
    void startsARequestWhenAnEarlierOneEndsUnlessItsCallerHasLeft() {
        CompletableFuture<String> execution = new CompletableFuture<>();
        Stream.generate(() -> new Caller("user", execution))
                .limit(TransferQueue.MAX_RUNNING_PER_USER)
                .toList();
        List<Caller> waiting = addCallers("user", 2);
        waiting.getFirst().channel.close();
        assertThat(waiting).noneMatch(caller -> caller.hasStarted);

        execution.complete("value");
        advanceMillis(0);

        assertThat(waiting).map(caller -> caller.hasStarted).containsExactly(false, true);
    }

    @Test
    void evictsStalledReadersAndThenTimesTheOthersOut() {
        addCallers("user", 20);

        advanceMillis(TimeUnit.NANOSECONDS.toMillis(MemoryBudget.STALL_NANOS));
        assertThat(callers.subList(0, 8)).noneMatch(caller -> caller.channel.isOpen());
        assertThat(callers).filteredOn(caller -> caller.hasStarted).hasSize(16);

        callers.getLast().channel.advanceTimeBy(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        advanceMillis(0);
        assertThat(callers.getLast().result).isCompletedExceptionally();
        assertThat(callers.getLast().hasStarted).isFalse();
    }

    private List<Caller> addCallers(String user, int count) {
        return Stream.generate(() -> new Caller(user, CompletableFuture.completedFuture("value")))
                .limit(count)
                .toList();
    }

    private void advanceMillis(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        for (Caller caller : callers) {
            caller.channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
            caller.channel.runPendingTasks();
        }
    }
}
