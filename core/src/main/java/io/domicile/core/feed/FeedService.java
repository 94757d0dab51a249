package io.domicile.core.feed;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.Session;
import io.domicile.core.replica.BackupHolders;
import io.domicile.core.replica.ClosedTimes;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.TickProposer;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ReadChanges} from this replica, up to its closed time. It keeps nothing for a reader between two requests, so a
 * reader holds up neither writes, nor the reuse of disk space, nor an erasure.
 */
public final class FeedService {
    private static final int MAX_OPEN_REQUEST_COUNT = 1_024;

    /** It spans a heartbeat and several ticks. The client then asks another replica. */
    private static final long MAX_WAIT_MILLIS = 500;

    /** The closed time also rises slightly with each of the first two ticks of an interval, which would end a poll too early. */
    private static final long MIN_WINDOW_MICROS = 50_000;

    /** Then a shorter window is served, because times advance slowly while the hybrid clock is ahead of the wall clocks. */
    private static final long MAX_WINDOW_DELAY_MILLIS = 150;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final LoopScheduler loopScheduler;
    private final Incarnations incarnations;
    private final Session session;
    private final Partitions partitions;
    private final TickProposer tickProposer;
    private final RecordStore store;
    private final WindowReader reader;
    private int openRequestCount;

    public FeedService(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            LoopScheduler loopScheduler,
            Incarnations incarnations,
            Session session,
            Partitions partitions,
            Customers customers,
            TickProposer tickProposer) {
        this.localShard = localShard;
        this.clock = clock;
        this.loopScheduler = loopScheduler;
        this.incarnations = incarnations;
        this.session = session;
        this.partitions = partitions;
        this.tickProposer = tickProposer;
        store = customers.getStore();
        reader = new WindowReader(settings, clock, counters, customers);
    }

    /** Answers a valid request exactly once. It waits for at most {@code remainingMillis}. */
    public void receiveRequest(Request request, long remainingMillis, Consumer<Response.Builder> responder) {
        if (openRequestCount == MAX_OPEN_REQUEST_COUNT) {
            responder.accept(createFailure(FailureCode.FAILURE_CODE_OVERLOADED, "too many feed requests are waiting"));
        } else {
            openRequestCount++;
            long deadlineMillis = clock.getNowMillis() + Math.min(remainingMillis, MAX_WAIT_MILLIS);
            new OpenRequest(request, deadlineMillis, responder).task.wakeTask();
        }
    }

    static Response.Builder reportDisabled(String jurisdiction) {
        return createFailure(
                FailureCode.FAILURE_CODE_CONDITION_FAILED,
                "the change feed of jurisdiction " + jurisdiction + " is not enabled; run 'feed enable'");
    }

    /** Below level 3, headers have no last write time, and the nodes of release 0.5.0 would pass the same gap silently. */
    private FeedGap.Handling selectGapHandling(ReadChanges command) {
        if (command.hasBackup() || !localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL)) {
            return FeedGap.Handling.OMIT;
        }
        return command.getAcceptsGaps() ? FeedGap.Handling.SEND_EVENT : FeedGap.Handling.FAIL;
    }

    private static Response.Builder createFailure(FailureCode code, String detail) {
        return Response.newBuilder().setFailure(Requests.createFailure(code, detail));
    }

    private final class OpenRequest {
        private final LoopScheduler.Task task = loopScheduler.createTask(WorkClass.FEED, this::runStep);
        private final RecordLoad load = new RecordLoad();
        private final long arrivalMillis = clock.getNowMillis();
        private final Digest first;
        private final long deadlineMillis;
        private final Consumer<Response.Builder> responder;

        /** Null after the answer, because it can have a key, and a load can outlast the request. */
        private @Nullable ReadChanges openCommand;

        private long startTime;

        OpenRequest(Request request, long deadlineMillis, Consumer<Response.Builder> responder) {
            first = Requests.getDigest(request);
            openCommand = request.getReadChanges();
            this.deadlineMillis = deadlineMillis;
            this.responder = responder;
        }

        private boolean runStep() {
            if (openCommand == null) {
                return false;
            }
            Response.Builder answer = findAnswer(openCommand);
            if (answer == null) {
                task.wakeTaskAt(clock.getNowMillis());
            } else {
                openCommand = null;
                openRequestCount--;
                responder.accept(answer);
            }
            return false;
        }

        /** Returns null if the request must wait. */
        private Response.@Nullable Builder findAnswer(ReadChanges command) {
            Topology.Jurisdiction map = localShard.getJurisdiction();
            Partition partition = partitions.find(first);
            if (partition == null) {
                return Response.newBuilder()
                        .setRedirect(Redirect.newBuilder().setNotHosted(true).setTopologyVersion(map.version()));
            } else if (!session.isSettled()
                    || !partition.isCurrent()
                    || command.getIncarnation() > incarnations.getCurrent()) {
                return reportUnavailable(partition, "has no leader, or has not caught up");
            } else if (map.feedRetentionSeconds() == 0) {
                // The map that enables the feed may be on its way.
                return clock.getNowMillis() < deadlineMillis ? null : reportDisabled(map.name());
            } else if (command.hasBackup() && !BackupHolders.admitsDisk(partition, command.getBackup())) {
                return reportIfOverdue(partition, "does not list the backup's repository as a holder");
            } else if (!command.getOpensFeed() && command.getIncarnation() != incarnations.getCurrent()) {
                return createFailure(
                        FailureCode.FAILURE_CODE_CONDITION_FAILED,
                        "the cursor is from before a 'region recover' of jurisdiction " + map.name()
                                + ", which may have undone changes; open a new feed from a snapshot");
            }
            tickProposer.requestTicks();
            ClosedTimes.Frontier frontier = partition.getClosedTimes().computeFrontier();
            if (frontier.closedTime() < computeMinClosedTime(command, partition)) {
                return reportIfOverdue(partition, "has not received the ticks of all three leaders");
            }
            if (!command.hasWindow()
                    && frontier.closedTime() - command.getFromTime() < MIN_WINDOW_MICROS
                    && clock.getNowMillis() < Math.min(deadlineMillis, arrivalMillis + MAX_WINDOW_DELAY_MILLIS)) {
                return null;
            }
            Response.Builder answer = readPage(command, partition, frontier);
            if (answer != null && command.hasBackup()) {
                // The median lags after a pause, which must not look like a jump of the commit times.
                long medianMillis = partition.getHybridClock().getMedianClock().getUpperWallMillis();
                answer.getChangePageBuilder()
                        .setWallTime(TimeUnit.MILLISECONDS.toMicros(Math.max(medianMillis, clock.getWallMillis())));
            }
            return answer != null ? answer : reportIfOverdue(partition, "could not load or repair a customer in time");
        }

        private long computeMinClosedTime(ReadChanges command, Partition partition) {
            if (command.hasWindow()) {
                return command.getWindow().getEndTime();
            }
            if (startTime == 0) {
                // Without a reader, the closed time has stood still.
                startTime = 1
                        + (command.getFromTime() != 0
                                ? command.getFromTime()
                                : partition.getRecentChanges().getHighestTime());
            }
            return Math.max(startTime, command.getMinEndTime());
        }

        private Response.@Nullable Builder readPage(
                ReadChanges command, Partition partition, ClosedTimes.Frontier frontier) {
            Digest last = localShard.getTopology().getLastDigest(partition.getIndex());
            FeedWindow.Builder window =
                    command.getWindow().toBuilder().setDigestHigh(first.high()).setDigestLow(first.low());
            if (!command.hasWindow()) {
                window.setEndTime(frontier.closedTime())
                        .setResolvedTime(frontier.resolvedTime())
                        .setDamagedCustomerCount(
                                store.listDamagedCustomers(first, last, Limits.MAX_POSTPONED_SNAPSHOTS + 1)
                                        .size())
                        .addAllPostponedDigests(command.getPostponedDigestsList());
            }
            if (command.getOpensFeed()) {
                return Response.newBuilder()
                        .setChangePage(ChangePage.newBuilder().setWindow(window).setEndsWindow(true));
            }
            return reader.readPage(
                    partition.getRecentChanges(),
                    command,
                    window.build(),
                    last,
                    selectGapHandling(command),
                    reads -> load.isReady(store, clock, reads, task::wakeTask));
        }

        private Response.@Nullable Builder reportIfOverdue(Partition partition, String cause) {
            return clock.getNowMillis() < deadlineMillis ? null : reportUnavailable(partition, cause);
        }

        private static Response.Builder reportUnavailable(Partition partition, String cause) {
            return createFailure(
                    FailureCode.FAILURE_CODE_UNAVAILABLE,
                    "the replica of partition " + partition.getIndex() + " " + cause);
        }
    }
}
