package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;
import static io.domicile.testing.simulation.Environment.require;

import io.domicile.client.internal.FeedCollector;
import io.domicile.client.internal.FeedPosition;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Reads one jurisdiction's feed into {@link FeedCopy}s. It pauses, ends pages early, discards some, and sends each request through
 * either client, so its windows and snapshots continue on other replicas. It accepts gaps only from a {@code feed_gap} to the next gap event.
 */
final class FeedConsumer implements FeedCollector.Sender {
    private static final int MIN_PAUSE_BOUND_MILLIS = 20;
    private static final double DISCARD_PROBABILITY = 0.1;

    private static final class RequestException extends RuntimeException {
        private static final long serialVersionUID = 1;
        final Failure failure;

        RequestException(Failure failure) {
            super(failure.getDetail(), null, false, false);
            this.failure = failure;
        }
    }

    final int jurisdiction;
    private final Cluster cluster;
    private final EventQueue events;
    private final Topology topology;
    private final SplittableRandom random;
    private final AppliedHistory history;
    private final Map<Digest, FeedCopy> copies = new LinkedHashMap<>();

    /** It is empty below feature level 3, where the feed has no gaps. */
    private final Map<Digest, FeedGapChecker> gapCheckers = new HashMap<>();

    private boolean startsWithSnapshot;
    private FeedCursor cursor;
    private int maxPauseMillis;
    private Failure lastFailure;
    private int outdatedIncarnation = -1;
    private boolean isPaused;
    private boolean acceptsGaps;
    private boolean wasDisabledAtRequest;
    private boolean endsPagesInSnapshots;
    private FeedCollector collector;

    FeedConsumer(
            Cluster cluster,
            int jurisdiction,
            boolean startsWithSnapshot,
            int maxPauseMillis,
            SplittableRandom random) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        this.startsWithSnapshot = startsWithSnapshot;
        this.maxPauseMillis = maxPauseMillis;
        this.random = random;
        events = cluster.environment.events;
        topology = cluster.scenario.topology();
        history = cluster.monitor.recordHistory(jurisdiction);
    }

    /** Returns the same version of each map, with the feed enabled. */
    static Topology enableFeeds(Topology topology, int retentionSeconds) {
        List<Topology.Jurisdiction> maps = topology.jurisdictions().stream()
                .map(map -> new Topology.Jurisdiction(
                        map.name(),
                        map.regions(),
                        map.version(),
                        map.replicas(),
                        map.revokedUsers(),
                        retentionSeconds,
                        map.backups(),
                        map.features()))
                .toList();
        return new Topology(topology.clusterId(), topology.partitionCount(), topology.shardCount(), maps, List.of());
    }

    /** Starts one consumer in each jurisdiction, at some time of the workload. The call precedes the first change. */
    static List<FeedConsumer> scheduleConsumers(Cluster cluster, SplittableRandom random) {
        List<FeedConsumer> consumers = new ArrayList<>();
        for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
            consumers.add(new FeedConsumer(
                    cluster,
                    jurisdiction,
                    drawChance(random, 0.7),
                    drawLogUniform(random, MIN_PAUSE_BOUND_MILLIS, 5_000),
                    random.split()));
            cluster.environment.events.scheduleMillis(
                    random.nextInt(cluster.scenario.durationMillis() / 2), consumers.getLast()::readNextPage);
        }
        return consumers;
    }

    /** Reads from now on. */
    void readNextPage() {
        wasDisabledAtRequest = isFeedDisabled();
        if (isPaused) {
            events.scheduleMillis(maxPauseMillis, this::readNextPage);
        } else if (cursor == null) {
            awaitResult(
                    FeedCollector.openFeed(topology, this, startsWithSnapshot, 1),
                    cursors -> startFeed(cursors.getFirst()));
        } else {
            collector = new FeedCollector(topology, this, cursor, acceptsGaps);
            events.scheduleMillis(drawLogUniform(random, 1, (int) FeedCollector.POLL_MILLIS), collector::expirePage);
            awaitResult(collector.collectPage(), page -> {
                if (!isPaused && !drawChance(random, DISCARD_PROBABILITY)) {
                    applyPage(page);
                }
            });
        }
    }

    /** Makes each page end at the first request that continues a snapshot. */
    void endPagesInSnapshots() {
        endsPagesInSnapshots = true;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
    }

    /** Makes it as fast as the fastest drawn consumer, so that a timeout measures the feed and not this consumer's pauses. */
    void minimizePauses() {
        maxPauseMillis = MIN_PAUSE_BOUND_MILLIS;
    }

    /** Returns null before the feed is open. */
    FeedCursor findCursor() {
        return cursor;
    }

    Failure findLastFailure() {
        return lastFailure;
    }

    /** Returns null once the consumer has {@code records}, which are null for a customer who is not resident, at a cut. */
    String findDifference(Customer customer, List<StoredRecord> records) {
        FeedCopy copy = copies.get(customer.digest());
        return cursor != null
                        && cursor.getResolvedTime() > 0
                        && copy.isExactAt(cursor.getResolvedTime())
                        && Objects.equals(
                                copy.findRecords(cursor.getResolvedTime()),
                                records == null ? null : AppliedHistory.applyMutations(Map.of(), records))
                ? null
                : "the feed of " + Scenario.JURISDICTIONS.get(jurisdiction) + " lacks the last state of " + customer;
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request.Builder request) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        if (endsPagesInSnapshots && request.getReadChanges().getWindow().hasSnapshot()) {
            events.scheduleMillis(0, collector::expirePage);
        }
        request.setIssuer(Scenario.JURISDICTIONS.get(jurisdiction));
        drawElement(random, cluster.listClients(jurisdiction)).submit(request.build(), null, response -> {
            if (response.hasFailure()) {
                answer.completeExceptionally(new RequestException(response.getFailure()));
            } else {
                answer.complete(response);
            }
        });
        return answer;
    }

    @Override
    public FailureCode getFailureCode(Throwable error) {
        return getFailure(error).getCode();
    }

    private static Failure getFailure(Throwable error) {
        if ((error instanceof CompletionException ? error.getCause() : error) instanceof RequestException exception) {
            return exception.failure;
        }
        throw new AssertionError(error);
    }

    /** The checks run as an event of their own, since a future would swallow their failure. */
    private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> handler) {
        future.whenComplete((result, error) -> events.scheduleMillis(0, () -> {
            if (error == null) {
                handler.accept(result);
            } else {
                handleFailure(getFailure(error));
            }
            events.scheduleMillis(drawLogUniform(random, 1, maxPauseMillis), this::readNextPage);
        }));
    }

    private void handleFailure(Failure failure) {
        lastFailure = failure;
        cluster.environment.trace(TraceLevel.EVENTS, () -> "FEED " + jurisdiction + " fails: " + failure.getDetail());
        boolean isOutdated = failure.getDetail().contains("open a new feed");
        if (failure.getFeedGap()) {
            cluster.environment.addCount("feed_gap_failures", 1);
            require(!acceptsGaps, Invariant.FEED, () -> "the feed fails at an accepted gap: " + failure);
            acceptsGaps = true;
            return;
        }
        cluster.environment.addCount(isOutdated ? "feed_cursors_outdated" : "feed_failures", 1);
        boolean isExpected = switch (failure.getCode()) {
            case FAILURE_CODE_UNAVAILABLE, FAILURE_CODE_OVERLOADED, FAILURE_CODE_MOVING -> true;
            case FAILURE_CODE_CONDITION_FAILED -> isOutdated || wasDisabledAtRequest || isFeedDisabled();
            default -> false;
        };
        require(isExpected, Invariant.FEED, () -> "the feed fails with " + failure);
        if (isOutdated) {
            outdatedIncarnation = cursor.getIncarnation();
            cursor = null;
            startsWithSnapshot = true;
        }
    }

    private boolean isFeedDisabled() {
        return cluster.maps.getMap(jurisdiction).feedRetentionSeconds() == 0;
    }

    private void startFeed(FeedCursor start) {
        require(
                start.getIncarnation() > outdatedIncarnation,
                Invariant.FEED,
                () -> "a cursor was refused without a recovery");
        cursor = start;
        for (Customer customer : cluster.monitor.customers) {
            int partition = topology.getPartition(customer.digest());
            long startTime =
                    start.getFromTimeDeltasList().stream().limit(partition + 1).reduce(0L, Long::sum);
            copies.put(customer.digest(), new FeedCopy(cluster.environment, history, customer, startTime));
            if (topology.jurisdictions().get(jurisdiction).features().active().level()
                    >= FeatureSet.RELEASE_0_6_LEVEL) {
                gapCheckers.put(
                        customer.digest(),
                        new FeedGapChecker(
                                cluster.environment,
                                history,
                                customer,
                                startTime,
                                startTime + start.getMinEndOffsets(partition)));
            }
        }
    }

    private void applyPage(FeedCollector.Page page) {
        long previousTime = cursor.getResolvedTime();
        cursor = page.cursor();
        for (ChangeEvent event : page.events()) {
            cluster.environment.trace(
                    TraceLevel.REQUESTS, () -> "FEED " + jurisdiction + ": " + TraceText.describeMessage(event));
            Digest digest = new Digest(event.getDigestHigh(), event.getDigestLow());
            if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_GAP) {
                require(acceptsGaps, Invariant.FEED, () -> "the feed passes a gap without accept_gaps: " + event);
            } else {
                copies.get(digest).applyEvent(event, previousTime);
            }
            if (gapCheckers.containsKey(digest)) {
                gapCheckers.get(digest).checkEvent(event);
            }
        }
        acceptsGaps &=
                page.events().stream().noneMatch(event -> event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_GAP);
        cluster.environment.trace(
                TraceLevel.REQUESTS, () -> "FEED " + jurisdiction + " is at " + TraceText.describeMessage(cursor));
        long time = cursor.getResolvedTime();
        require(time >= previousTime, Invariant.FEED, () -> "the resolved time falls to " + time);
        if (time > previousTime) {
            checkCut(time);
            checkCut(previousTime == 0 ? time : random.nextLong(previousTime, time));
        }
        long earliestTime = FeedPosition.getEarliestCutTime(cursor);
        if (time > 0 && earliestTime <= time) {
            copies.values().forEach(copy -> copy.checkReportedCut(earliestTime));
            copies.values().forEach(copy -> copy.checkReportedCut(time));
        }
    }

    private void checkCut(long time) {
        if (!history.hasLostChanges() && copies.values().stream().allMatch(copy -> copy.isExactAt(time))) {
            long[] amounts = copies.values().stream()
                    .mapToLong(copy -> copy.computeTransferredAmount(time))
                    .toArray();
            cluster.environment.addCount(
                    "feed_sums_verified", LongStream.of(amounts).anyMatch(amount -> amount != 0) ? 1 : 0);
            require(
                    LongStream.of(amounts).sum() == 0,
                    Invariant.FEED,
                    () -> "the transferred amounts " + Arrays.toString(amounts) + " do not add up to 0 at cut " + time);
        }
        copies.values().forEach(copy -> copy.checkCut(time));
    }
}
