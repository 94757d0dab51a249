package io.domicile.testing.harness;

import static io.domicile.testing.harness.ClientRetries.callUntilSuccess;

import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.FeedPage;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import io.domicile.testing.harness.RunLog.Check;

/** Copies one jurisdiction from its change feed. */
final class FeedFollower {
    /** The records that the feed must have supplied once it is resolved up to {@code time}, in microseconds. */
    private record FinalState(long time, RecordCopy records) {}

    private final BlockingClient client;
    private final boolean allowsRecoveries;
    private final RunLog log;
    private volatile FinalState finalState = new FinalState(Long.MAX_VALUE, new RecordCopy());

    /** With {@code allowsRecoveries}, it starts again if its cursor is refused as after a {@code region recover}. */
    FeedFollower(BlockingClient client, boolean allowsRecoveries, RunLog log) {
        this.client = client;
        this.allowsRecoveries = allowsRecoveries;
        this.log = log;
    }

    void setFinalState(long time, RecordCopy records) {
        finalState = new FinalState(time, records);
    }

    /** Reads up to the time of {@link #setFinalState}, and compares the copy. */
    void followFeed() throws InterruptedException {
        while (true) {
            try {
                copyFromSnapshot().checkEquality(finalState.records(), Check.FEED, log);
                return;
            } catch (DomicileException e) {
                if (!allowsRecoveries || e.getCode() != ErrorCode.CONDITION_FAILED) {
                    throw e;
                }
                log.incrementCounter("feeds_reopened");
            }
        }
    }

    private RecordCopy copyFromSnapshot() throws InterruptedException {
        String description = "feed of " + client.getJurisdiction();
        RecordCopy copy = new RecordCopy();
        String nextCursor = callUntilSuccess(
                        description, () -> client.openFeed(FeedStart.SNAPSHOT, 1, GapPolicy.ACCEPT))
                .getFirst();
        while (true) {
            String cursor = nextCursor;
            FeedPage page = callUntilSuccess(description, () -> client.readChanges(cursor));
            page.events().forEach(copy::applyEvent);
            page.events().forEach(_ -> log.incrementCounter("feed_events"));
            if (page.resolvedTime() >= Math.max(finalState.time(), page.startTime())) {
                return copy;
            }
            nextCursor = page.cursor();
        }
    }
}
