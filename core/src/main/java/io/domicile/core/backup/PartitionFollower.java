package io.domicile.core.backup;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the feed of one partition into the repository, with one request at a time. Between two windows it repairs customers. */
final class PartitionFollower {
    /** The cleaner finds any further ones. */
    private static final int MAX_REPAIR_COUNT = 256;

    private final AgentSettings settings;
    private final LocalClock clock;
    private final Repository repository;
    private final Digest first;
    private final Digest last;
    private final TreeSet<Digest> repairDigests = new TreeSet<>();

    /** Its window can have a key. */
    private PartitionProgress progress;

    private @Nullable FeedWindow repairWindow;
    private boolean knowsIncarnation;
    private long dueMillis;
    private String problem = "";

    PartitionFollower(
            AgentSettings settings,
            LocalClock clock,
            Repository repository,
            Topology topology,
            PartitionProgress start) {
        this.settings = settings;
        this.clock = clock;
        this.repository = repository;
        first = topology.getFirstDigest(start.getPartition());
        last = topology.getLastDigest(start.getPartition());
        repairDigests.addAll(Digest.joinHalves(start.getRepairDigestsList()));
        progress = start.toBuilder().clearRepairDigests().build();
    }

    /** Returns the state from which a restart can continue once all earlier changes of the repository are durable. */
    PartitionProgress exportProgress() {
        return progress.toBuilder()
                .setPosition(removeKey(progress.getPosition()))
                .addAllRepairDigests(Digest.splitHalves(repairDigests))
                .build();
    }

    /** Returns why the last request has failed, or the empty string. */
    String getProblem() {
        return problem;
    }

    boolean isDue() {
        return clock.getNowMillis() >= dueMillis;
    }

    void requestRepair(Digest digest) {
        if (repairDigests.size() < MAX_REPAIR_COUNT) {
            repairDigests.add(digest);
        }
    }

    /** Makes an unfinished snapshot of the customer start again, which needs no key. */
    void forgetKey(Digest digest) {
        if (getDigest(progress.getPosition().getWindow()).equals(digest)) {
            progress = progress.toBuilder()
                    .setPosition(removeKey(progress.getPosition()))
                    .build();
        }
        if (repairWindow != null && getDigest(repairWindow).equals(digest)) {
            repairWindow = null;
        }
    }

    /** The caller passes the response to {@link #receiveResponse} before it asks for another request. */
    Request createRequest() {
        ReadChanges position = progress.getPosition();
        if (!knowsIncarnation) {
            position = ReadChanges.newBuilder().setOpensFeed(true).build();
        } else if (isRepairing()) {
            // A snapshot as of the partition's position, from which the feed continues.
            Digest digest = repairDigests.first();
            repairWindow = repairWindow != null
                    ? repairWindow
                    : FeedWindow.newBuilder()
                            .setEndTime(position.getFromTime())
                            .setDigestHigh(digest.high())
                            .setDigestLow(digest.low())
                            .build();
            position =
                    position.toBuilder().clearFromTime().setWindow(repairWindow).build();
        }
        Digest digest = position.hasWindow() ? getDigest(position.getWindow()) : first;
        return Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer(settings.jurisdiction())
                .setReadChanges(position.toBuilder().setBackup(settings.describeDisk()))
                .build();
    }

    void receiveResponse(Response response) {
        problem = response.getFailure().getDetail();
        if (response.hasFailure()) {
            receiveFailure(response.getFailure().getCode());
        } else if (!knowsIncarnation) {
            receiveIncarnation(response.getIncarnation());
        } else if (repairWindow != null) {
            receiveRepairPage(getDigest(repairWindow), response.getChangePage());
        } else if (!isRepairing()) {
            receivePage(response.getChangePage());
        }
    }

    private boolean isRepairing() {
        return !repairDigests.isEmpty()
                && !progress.getPosition().hasWindow()
                && progress.getPosition().getFromTime() != 0;
    }

    private void receiveFailure(FailureCode code) {
        dueMillis = clock.getNowMillis() + settings.windowMillis();
        if (code == FailureCode.FAILURE_CODE_CONDITION_FAILED) {
            knowsIncarnation = false;
        } else if (code != FailureCode.FAILURE_CODE_UNAVAILABLE && code != FailureCode.FAILURE_CODE_OVERLOADED) {
            // A key is sent only while its customer is resident.
            forgetKey(getDigest(progress.getPosition().getWindow()));
            repairWindow = null;
        }
    }

    /** A recovery may have undone changes, so every customer gets a new snapshot. The earlier history stays. */
    private void receiveIncarnation(int incarnation) {
        ReadChanges position = progress.getPosition();
        knowsIncarnation = incarnation >= position.getIncarnation();
        if (incarnation > position.getIncarnation()) {
            PartitionProgress.Builder restarted = progress.toBuilder();
            if (position.getFromTime() != 0) {
                restarted
                        .setPreviousFromTime(position.getFromTime())
                        .setPreviousResolvedTime(progress.getResolvedTime());
            }
            progress = restarted
                    .setPosition(ReadChanges.newBuilder().setIncarnation(incarnation))
                    .clearResolvedTime()
                    .clearCompleteTime()
                    .build();
            repairDigests.clear();
            repairWindow = null;
        } else if (!knowsIncarnation) {
            problem = "the nodes are in an earlier incarnation than the repository, " + position.getIncarnation();
            dueMillis = clock.getNowMillis() + settings.windowMillis();
        }
    }

    private void receiveRepairPage(Digest digest, ChangePage page) {
        storeCustomers(page, digest);
        if (page.getEndsWindow() || !getDigest(page.getWindow()).equals(digest)) {
            repairDigests.remove(digest);
            repairWindow = null;
            clearIfDamaged(digest);
            if (Digest.joinHalves(page.getWindow().getPostponedDigestsList()).contains(digest)) {
                addPostponedDigest(digest);
            }
        } else {
            repairWindow = page.getWindow();
        }
    }

    private void addPostponedDigest(Digest digest) {
        List<Digest> postponed = Digest.joinHalves(progress.getPosition().getPostponedDigestsList());
        if (postponed.size() < Limits.MAX_POSTPONED_SNAPSHOTS && !postponed.contains(digest)) {
            progress = progress.toBuilder()
                    .setPosition(progress.getPosition().toBuilder()
                            .addAllPostponedDigests(Digest.splitHalves(List.of(digest))))
                    .build();
        }
    }

    /** The nodes have no snapshot of the customer, and its history is unreadable. */
    private void clearIfDamaged(Digest digest) {
        if (repository.getStore().isCustomerDamaged(digest)) {
            StoredHeader header = repository.readHeader(digest);
            repository.writeCustomer(digest, header, header.eraseHistory(), List.of());
        }
    }

    private void receivePage(ChangePage page) {
        storeCustomers(page, null);
        if (page.getEndsWindow()) {
            finishWindow(page.getWindow());
        } else {
            progress = progress.toBuilder()
                    .setPosition(progress.getPosition().toBuilder().setWindow(page.getWindow()))
                    .build();
        }
    }

    /** With a {@code repairedDigest}, it ignores the other customers. */
    private void storeCustomers(ChangePage page, @Nullable Digest repairedDigest) {
        List<ChangeEvent> events = page.getEventsList();
        long completeTime = progress.getCompleteTime();
        int endIndex = 0;
        for (DigestHeader customer : page.getHeadersList()) {
            Digest digest = CustomerUpdate.getDigest(customer);
            if (repairedDigest != null && !digest.equals(repairedDigest)) {
                break;
            }
            int startIndex = endIndex;
            for (; endIndex < events.size() && getDigest(events.get(endIndex)).equals(digest); endIndex++) {
                completeTime = Math.max(completeTime, events.get(endIndex).getCompleteTime());
            }
            List<ChangeEvent> own = events.subList(startIndex, endIndex);
            boolean needsSnapshot =
                    CustomerUpdate.applyEvents(repository, progress, customer, own, repairedDigest != null);
            // A snapshot that is unfinished, postponed or beyond the window comes by itself.
            if (needsSnapshot
                    && !own.isEmpty()
                    && own.getLast().getType() == ChangeEventType.CHANGE_EVENT_TYPE_CHANGE) {
                requestRepair(digest);
            }
        }
        progress = progress.toBuilder().setCompleteTime(completeTime).build();
    }

    private void finishWindow(FeedWindow window) {
        repository
                .getStore()
                .listDamagedCustomers(first, last, MAX_REPAIR_COUNT)
                .forEach(this::requestRepair);
        long endTime = window.getEndTime();
        PartitionProgress.Builder next = progress.toBuilder()
                .setResolvedTime(Math.max(progress.getResolvedTime(), window.getResolvedTime()))
                .setCompleteTime(Math.max(progress.getCompleteTime(), window.getNextMinEndTime()));
        next.getPositionBuilder()
                .clearWindow()
                .clearPostponedDigests()
                .addAllPostponedDigests(window.getPostponedDigestsList())
                .setFromTime(endTime)
                .setMinEndTime(Math.max(endTime, window.getNextMinEndTime()));
        if (next.getEarliestTime() == 0) {
            next.setEarliestTime(Math.max(endTime, next.getCompleteTime()));
        }
        // Otherwise a short window follows at once, in which few snapshots start.
        if (repairDigests.isEmpty() && endTime >= next.getCompleteTime()) {
            advanceRestorePoint(next);
            // After a long search of the index, the nodes must still have the next window in memory.
            dueMillis = clock.getNowMillis() + (window.getScansIndex() ? 0 : settings.windowMillis());
        }
        progress = next.build();
    }

    /** Every snapshot so far is complete. Both times fall if a recovery has discarded a history whose clocks were ahead. */
    private void advanceRestorePoint(PartitionProgress.Builder next) {
        if (next.getResolvedTime() != 0) {
            next.setRestorePoint(next.getResolvedTime());
        }
        // Neither this clock nor those of the nodes can shorten the retention alone.
        long nowTime = Math.min(next.getRestorePoint(), TimeUnit.MILLISECONDS.toMicros(clock.getWallMillis()));
        next.setEarliestTime(Math.max(
                Math.min(next.getEarliestTime(), next.getPosition().getFromTime()),
                nowTime - TimeUnit.SECONDS.toMicros(settings.backup().retentionSeconds())));
    }

    private static ReadChanges removeKey(ReadChanges position) {
        if (position.getWindow().getSnapshot().getNextKey().isEmpty()) {
            return position;
        }
        ReadChanges.Builder result = position.toBuilder();
        result.getWindowBuilder().getSnapshotBuilder().clearNextKey();
        return result.build();
    }

    private static Digest getDigest(FeedWindow window) {
        return new Digest(window.getDigestHigh(), window.getDigestLow());
    }

    private static Digest getDigest(ChangeEvent event) {
        return new Digest(event.getDigestHigh(), event.getDigestLow());
    }
}
