package io.domicile.core.listing;

import io.domicile.core.peer.Session;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerList;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.ReadPoint;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ListCustomers}. A replica has the customers of all three groups in one store, so a re-home can neither
 * hide nor repeat one. The ids are read and sent in the same step, so no waiting request holds contents.
 */
public final class CustomerLister {
    private static final int MAX_OPEN_REQUEST_COUNT = 1_024;
    private static final long QUERY_INTERVAL_MILLIS = 200;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final LoopScheduler loopScheduler;
    private final Incarnations incarnations;
    private final Session session;
    private final Partitions partitions;
    private final ReadIndexes readIndexes;
    private final RecordStore store;
    private final ListReader reader;
    private int openRequestCount;

    public CustomerLister(
            LocalShard localShard,
            LocalClock clock,
            LoopScheduler loopScheduler,
            Incarnations incarnations,
            Session session,
            Partitions partitions,
            Customers customers,
            ReadIndexes readIndexes) {
        this.localShard = localShard;
        this.clock = clock;
        this.loopScheduler = loopScheduler;
        this.incarnations = incarnations;
        this.session = session;
        this.partitions = partitions;
        this.readIndexes = readIndexes;
        store = customers.getStore();
        reader = new ListReader(clock, customers);
    }

    /** Answers a valid request exactly once. It waits for at most {@code remainingMillis}. */
    public void receiveRequest(Request request, long remainingMillis, Consumer<Response.Builder> responder) {
        Partition partition = partitions.find(Requests.getDigest(request));
        if (partition == null) {
            responder.accept(Response.newBuilder()
                    .setRedirect(Redirect.newBuilder()
                            .setNotHosted(true)
                            .setTopologyVersion(localShard.getJurisdiction().version())));
        } else if (openRequestCount == MAX_OPEN_REQUEST_COUNT) {
            responder.accept(createFailure(FailureCode.FAILURE_CODE_OVERLOADED, "too many listings are waiting"));
        } else {
            openRequestCount++;
            long deadlineMillis = clock.getNowMillis() + Math.min(remainingMillis, Limits.MAX_SERVER_WAIT_MILLIS);
            new OpenRequest(request, partition, deadlineMillis, responder).task.wakeTask();
        }
    }

    /** Returns {@code response} with only the digests of the listed customers. */
    public static Response.Builder removeIds(Response.Builder response) {
        if (response.hasCustomerList()) {
            response.getCustomerListBuilder().getEntriesBuilderList().forEach(entry -> entry.clearCustomerId());
        }
        return response;
    }

    private static Response.Builder createFailure(FailureCode code, String detail) {
        return Response.newBuilder().setFailure(Requests.createFailure(code, detail));
    }

    private static Response.Builder createUnavailable(String detail) {
        return createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, detail);
    }

    private final class OpenRequest {
        private final LoopScheduler.Task task = loopScheduler.createTask(WorkClass.LISTING, this::runStep);
        private final RecordLoad load = new RecordLoad();
        private final int incarnation = incarnations.getCurrent();
        private final Digest first;
        private final ListCustomers command;
        private final Partition partition;
        private final long deadlineMillis;
        private final Consumer<Response.Builder> responder;
        private final ReadIndexes.Query query;
        private long nextQueryMillis = Long.MIN_VALUE;
        private boolean isFinished;

        OpenRequest(Request request, Partition partition, long deadlineMillis, Consumer<Response.Builder> responder) {
            first = Requests.getDigest(request);
            command = request.getListCustomers();
            this.partition = partition;
            this.deadlineMillis = deadlineMillis;
            this.responder = responder;
            query = readIndexes.openQuery(partition, this::resumeRequest);
        }

        private boolean runStep() {
            Response.Builder answer = findAnswer();
            if (answer == null) {
                task.wakeTaskAt(clock.getNowMillis());
            } else {
                task.cancelTask();
                isFinished = true;
                query.close();
                openRequestCount--;
                responder.accept(answer);
            }
            return false;
        }

        /** Returns null if the request must wait. */
        private Response.@Nullable Builder findAnswer() {
            if (!isReplicaCurrent()) {
                return createUnavailable(
                        "the replica of partition " + partition.getIndex() + " has no leader, or has not caught up");
            }
            List<Long> commitIndexes = findCommitIndexes();
            Response.Builder answer =
                    commitIndexes != null && hasApplied(commitIndexes) ? readList(commitIndexes) : null;
            return answer == null && clock.getNowMillis() >= deadlineMillis
                    ? createUnavailable("the replica of partition " + partition.getIndex()
                            + " could not confirm or load its state in time")
                    : answer;
        }

        private boolean isReplicaCurrent() {
            return partition.equals(partitions.find(first))
                    && incarnation == incarnations.getCurrent()
                    && session.isSettled()
                    && partition.isCurrent();
        }

        private @Nullable List<Long> findCommitIndexes() {
            if (command.hasReadPoint() && command.getReadPoint().getIncarnation() == incarnation) {
                return command.getReadPoint().getCommitIndexesList();
            }
            if (clock.getNowMillis() >= nextQueryMillis) {
                nextQueryMillis = clock.getNowMillis() + QUERY_INTERVAL_MILLIS;
                query.sendRequests();
            }
            return query.findIndexes();
        }

        private boolean hasApplied(List<Long> commitIndexes) {
            return partition.getGroups().stream()
                    .allMatch(group -> partition.getAppliedIndex(group) >= commitIndexes.get(group.getHome()));
        }

        private Response.@Nullable Builder readList(List<Long> commitIndexes) {
            CustomerList.Builder list = CustomerList.newBuilder()
                    .setHighestTime(partition.getHybridClock().getHighestTime())
                    .setReadPoint(
                            ReadPoint.newBuilder().setIncarnation(incarnation).addAllCommitIndexes(commitIndexes));
            Digest last = Collections.min(List.of(
                    new Digest(command.getLastDigestHigh(), command.getLastDigestLow()),
                    localShard.getTopology().getLastDigest(partition.getIndex())));
            ListReader.Outcome outcome = command.getLimit() == 0
                    ? ListReader.Outcome.LISTED
                    : reader.readRange(
                            first,
                            last,
                            command,
                            reads -> load.isReady(store, clock, reads, this::resumeRequest),
                            list);
            return switch (outcome) {
                case LISTED -> Response.newBuilder().setCustomerList(list);
                case LOADING -> null;
                case AWAITS_REPAIR ->
                    createUnavailable("a damaged customer of partition " + partition.getIndex()
                            + " awaits its repair from another replica");
            };
        }

        /** A load or a heartbeat round can end after the answer, which must not be sent again. */
        private void resumeRequest() {
            if (!isFinished) {
                task.wakeTask();
            }
        }
    }
}
