package io.domicile.server.metrics;

import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Collects the status of a node's shards, and judges health and readiness from it. Thread-safe. */
public final class NodeMonitor {
    private static final long STATUS_TIMEOUT_MILLIS = 1_000;

    private final List<Supplier<CompletableFuture<ShardStatus>>> shards;
    private final Function<List<ShardStatus>, Optional<String>> startupCheck;
    private final Executor executor;
    private volatile boolean stopping;

    /**
     * Creates a monitor.
     *
     * @param shards each requests the status of one shard from its thread
     * @param startupCheck returns which step of its start a node with these statuses has not finished, or empty
     * @param executor completes the returned futures, so that callbacks never run on a shard's thread
     */
    public NodeMonitor(
            List<Supplier<CompletableFuture<ShardStatus>>> shards,
            Function<List<ShardStatus>, Optional<String>> startupCheck,
            Executor executor) {
        this.startupCheck = startupCheck;
        this.shards = List.copyOf(shards);
        this.executor = executor;
    }

    public void markStopping() {
        stopping = true;
    }

    /** Returns the statuses by shard index. A status is empty if the shard's thread did not respond within 1 s. */
    public CompletableFuture<List<Optional<ShardStatus>>> collectStatuses() {
        List<CompletableFuture<Optional<ShardStatus>>> statuses = shards.stream()
                .map(shard -> shard.get()
                        .thenApply(Optional::of)
                        .completeOnTimeout(Optional.empty(), STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
        return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        done -> statuses.stream().map(CompletableFuture::join).toList(), executor);
    }

    /** Returns why the process is not healthy, or empty. */
    public CompletableFuture<Optional<String>> checkHealth() {
        return collectStatuses().thenApply(NodeMonitor::findStalledShard);
    }

    /**
     * Returns why the node should get no traffic, or empty. Lag and the location of leaders are no reason: the node
     * forwards each request to its leader, and they affect all nodes at once.
     */
    public CompletableFuture<Optional<String>> checkReadiness() {
        return collectStatuses()
                .thenApply(statuses -> stopping
                        ? Optional.of("the node is stopping")
                        : findStalledShard(statuses).or(() -> findUnreadyGroups(statuses)));
    }

    private static Optional<String> findStalledShard(List<Optional<ShardStatus>> statuses) {
        int index = statuses.indexOf(Optional.<ShardStatus>empty());
        return index < 0
                ? Optional.empty()
                : Optional.of("shard " + index + " did not respond within " + STATUS_TIMEOUT_MILLIS + " ms");
    }

    private Optional<String> findUnreadyGroups(List<Optional<ShardStatus>> statuses) {
        Optional<String> unfinishedStep =
                startupCheck.apply(statuses.stream().flatMap(Optional::stream).toList());
        if (unfinishedStep.isPresent()) {
            return unfinishedStep;
        }
        List<GroupStatus> groups = statuses.stream()
                .flatMap(Optional::stream)
                .flatMap(status -> status.getGroupsList().stream())
                .toList();
        long recoveringCount =
                groups.stream().filter(GroupStatus::getRecovering).count();
        if (recoveringCount > 0) {
            return Optional.of(recoveringCount + " of " + groups.size() + " groups are recovering");
        }
        if (statuses.stream()
                .flatMap(Optional::stream)
                .anyMatch(status -> Incarnations.isPending(status.getRecovery().getSearch()))) {
            return Optional.of("'region recover' has not finished its search for partial transactions");
        }
        long unservedCount = groups.stream()
                .filter(group -> !group.hasLeaderRegion() || group.getReconciling())
                .count();
        // The loss of another region leaves a third of the groups without a leader. An isolated node knows none.
        return unservedCount == 0 || 2 * unservedCount < groups.size()
                ? Optional.empty()
                : Optional.of(unservedCount + " of " + groups.size() + " groups have no serving leader");
    }
}
