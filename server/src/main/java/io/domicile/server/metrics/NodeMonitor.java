package io.domicile.server.metrics;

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
    private final int regionIndex;
    private final Function<List<ShardStatus>, Optional<String>> startupCheck;
    private final Executor executor;
    private volatile boolean stopping;

    /**
     * Creates a monitor.
     *
     * @param regionIndex the index of the node's region in its jurisdiction
     * @param shards each requests the status of one shard from its thread
     * @param startupCheck returns which step of its start a node with these statuses has not finished, or empty
     * @param executor completes the returned futures, so that callbacks never run on a shard's thread
     */
    public NodeMonitor(
            int regionIndex,
            List<Supplier<CompletableFuture<ShardStatus>>> shards,
            Function<List<ShardStatus>, Optional<String>> startupCheck,
            Executor executor) {
        this.startupCheck = startupCheck;
        this.regionIndex = regionIndex;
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

    /** Returns why the node should get no traffic and no other node should restart, or empty. */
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
        long unreadyCount = groups.stream()
                .filter(group -> group.getRecovering() || !group.hasLeaderRegion() || !group.getCaughtUp())
                .count();
        if (unreadyCount > 0) {
            return Optional.of(
                    unreadyCount + " of " + groups.size() + " groups are recovering, behind or without a leader");
        }
        // Otherwise the next node to stop would hand over its own groups and these at once, to code that is still cold.
        long awayCount = groups.stream()
                .filter(group -> group.getHome() == regionIndex && group.getLeaderRegion() != regionIndex)
                .count();
        return awayCount == 0
                ? Optional.empty()
                : Optional.of(awayCount + " groups whose home is this region are still led from another");
    }
}
