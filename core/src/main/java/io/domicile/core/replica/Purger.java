package io.domicile.core.replica;

import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.ContentsOwners;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Schedules purges, which cost as much as the erased data. The store makes the tombstones durable and overwrites what
 * they cover, and then the log overwrites the same customers' contents. Replay skips those entries, since the store is
 * past them.
 *
 * <p>Both <em>defer</em> a customer of whom they hold much data, and erase it beside the following purges. The store
 * defers a removed partition too. So neither a large or busy customer nor a drain delays another customer's erasure.
 */
public final class Purger {
    private static final int MAX_RAISED_GENERATIONS = 10_000;
    private static final int STEP_OWNER_COUNT = 64;
    private static final int STEP_WAITER_COUNT = 64;

    /** Generations are unsigned. */
    private static final int ALL_GENERATIONS = -1;

    /** Erasures in the log are slow if this many in a row have taken {@link #SLOW_ERASURE_MILLIS}, without their deferred part. */
    private static final int SLOW_ERASURE_COUNT = 5;

    private static final long SLOW_ERASURE_MILLIS = 2_000;

    /** They are slow too while a deferred part takes this long. */
    private static final long SLOW_DEFERRED_ERASURE_MILLIS = 60_000;

    private record Waiter(Digest digest, Runnable onErased) {}

    private static final class Purge {
        final Map<Digest, Integer> raisedGenerations = new TreeMap<>();
        final ArrayDeque<Waiter> customerWaiters = new ArrayDeque<>();

        /** They wait until this purge and all earlier ones have erased their deferred customers too. */
        final List<Runnable> completionWaiters = new ArrayList<>();

        /** Counts the store and the log. */
        int incompleteCount = 2;

        /** Is set while the log erases. */
        long logStartMillis = Long.MAX_VALUE;
    }

    private final LocalClock clock;
    private final Counters counters;
    private final LoopScheduler scheduler;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final Checkpointer checkpointer;
    private final BacklogReader backlogReader;
    private final HeaderView header = new HeaderView();

    /** In the order of their start. */
    private final ArrayDeque<Purge> incompletePurges = new ArrayDeque<>();

    private Purge nextPurge = new Purge();

    /** Owners of contents in the log at the start, who are neither present in the store nor covered by a tombstone. */
    private List<ContentsOwner> unknownOwners = new ContentsOwners();

    private int matchedOwnerCount;

    private boolean hasOrphanedContents;

    /** The owners of the log's contents cannot be compared with their tombstones, so the first purge erases it all. */
    private boolean needsCheckpoint;

    private boolean requested;

    /** The latest purge has yet to erase the customers that it does not defer. */
    private boolean running;

    private long nextPurgeMillis;
    private int slowErasureCount;

    public Purger(
            LocalClock clock,
            Counters counters,
            LoopScheduler scheduler,
            WriteAheadLog log,
            RecordStore store,
            Checkpointer checkpointer,
            BacklogReader backlogReader) {
        this.backlogReader = backlogReader;
        this.clock = clock;
        this.counters = counters;
        this.scheduler = scheduler;
        this.log = log;
        this.store = store;
        this.checkpointer = checkpointer;

        Optional<List<ContentsOwner>> owners = log.takeRecoveredOwners();
        needsCheckpoint = owners.isEmpty() || log.isDamaged() || store.isDamaged();
        if (!needsCheckpoint) {
            for (ContentsOwner owner : owners.orElseThrow()) {
                if (!tryMatchOwner(owner)) {
                    unknownOwners.add(owner);
                }
            }
        }
        if (!unknownOwners.isEmpty()) {
            scheduler
                    .createTask(WorkClass.STORE_MAINTENANCE, this::matchNextOwners)
                    .wakeTaskAt(clock.getNowMillis() + Checkpointer.MAX_REPLAY_WAIT_MILLIS);
        }
    }

    /** Makes the next purge erase the customer's log entries of generations below {@code generation}. */
    public void noteGeneration(Digest digest, int generation) {
        nextPurge.raisedGenerations.put(digest, generation);
        requested |= nextPurge.raisedGenerations.size() >= MAX_RAISED_GENERATIONS;
    }

    public void requestPurge() {
        requested = true;
    }

    /** Runs {@code onErased} once no file holds contents that the customer's present tombstone covers. */
    public void requestPurge(Digest digest, Runnable onErased) {
        requestPurge();
        nextPurge.customerWaiters.add(new Waiter(digest, () -> backlogReader.runAfterPresentReads(onErased)));
    }

    /**
     * Runs {@code onErased} once no file holds contents of a customer whom the store has just removed. The end of its replica
     * is durable in the log, and no new one opens until then.
     */
    void requestPurgeOfRemoved(Digest digest, Runnable onErased) {
        noteGeneration(digest, ALL_GENERATIONS);
        requestPurge(digest, onErased);
    }

    /**
     * Runs {@code onErased} once no file holds contents that any present tombstone covers, nor contents without one of the
     * customers from {@code first} to {@code last} inclusive, such as those of a removed replica. Other purges do not wait for its checkpoint.
     */
    public void requestFullPurge(Digest first, Digest last, Runnable onErased) {
        if (!store.hasCapacity()) {
            // The checkpoint may need the space of the removed customers.
            requestPurge();
        }
        checkpointer.requestLogErasure(first, last, () -> {
            requestPurge();
            nextPurge.completionWaiters.add(onErased);
        });
    }

    /** Returns false if the checkpoint of a {@link #requestFullPurge} may have to wait for free space. */
    boolean hasCheckpointCapacity() {
        return store.hasCapacity() && log.hasCapacity();
    }

    /**
     * Runs {@code onErased} once no file holds contents of the customers from {@code first} to {@code last} inclusive, which the
     * store has removed. It needs no checkpoint. The end of their replica is durable in the log, and no new one opens until then.
     */
    void requestRangePurge(Digest first, Digest last, Runnable onErased) {
        requestPurge();
        nextPurge.completionWaiters.add(
                () -> log.eraseOwnerRange(first, last, () -> backlogReader.runAfterPresentReads(onErased)));
    }

    /** Returns whether erasures in the log take so long that moves miss their deadline. */
    public boolean hasSlowLogErasures() {
        long startDeadlineMillis = clock.getNowMillis() - SLOW_DEFERRED_ERASURE_MILLIS;
        return slowErasureCount >= SLOW_ERASURE_COUNT
                || incompletePurges.stream().anyMatch(purge -> purge.logStartMillis < startDeadlineMillis);
    }

    public void tick() {
        slowErasureCount = requested || running ? slowErasureCount : 0;
        if (requested && !running && clock.getNowMillis() >= nextPurgeMillis) {
            startPurge();
        }
    }

    private boolean matchNextOwners() {
        for (int count = 0; count < STEP_OWNER_COUNT && matchedOwnerCount < unknownOwners.size(); count++) {
            hasOrphanedContents |= !tryMatchOwner(unknownOwners.get(matchedOwnerCount++));
        }
        if (matchedOwnerCount < unknownOwners.size()) {
            return true;
        }
        unknownOwners = List.of();
        if (hasOrphanedContents) {
            // No replayed entry has introduced their owner, so a crash may have interrupted a full purge.
            requestFullPurge(Digest.MIN, Digest.MAX, () -> {});
        }
        return false;
    }

    /** Returns whether {@code owner} is present, or covered by a tombstone. It adds the latter to the next purge. */
    private boolean tryMatchOwner(ContentsOwner owner) {
        if (!store.readHeader(owner.digest().high(), owner.digest().low(), header)) {
            return false;
        }
        if (header.getGeneration() > owner.generation()) {
            noteGeneration(owner.digest(), header.getGeneration());
            return true;
        }
        return header.getGeneration() == owner.generation()
                && header.getPlacement().getResidence() != Residence.RESIDENCE_ABSENT;
    }

    private void startPurge() {
        running = true;
        requested = false;
        nextPurgeMillis = clock.getNowMillis() + Checkpointer.MIN_INTERVAL_MILLIS;
        counters.count(Counter.PURGES);
        Purge purge = nextPurge;
        nextPurge = new Purge();
        incompletePurges.add(purge);
        // Replay can mark the store as damaged. Until a checkpoint removes that mark, each start distrusts the disk.
        if (needsCheckpoint || store.isDamaged()) {
            needsCheckpoint = false;
            checkpointer.requestLogErasure(Digest.MIN, Digest.MAX, () -> purgeStore(purge));
        } else {
            purgeStore(purge);
        }
    }

    private void purgeStore(Purge purge) {
        store.purge(deferred -> purgeLog(purge, deferred), () -> countCompletion(purge));
    }

    private void purgeLog(Purge purge, Set<Digest> deferredByStore) {
        counters.count(Counter.STORE_ERASURES_DEFERRED, deferredByStore.size());
        purge.logStartMillis = clock.getNowMillis();
        log.eraseContents(purge.raisedGenerations, deferred -> notifyWaiters(purge, deferred), () -> {
            purge.logStartMillis = Long.MAX_VALUE;
            countCompletion(purge);
        });
    }

    private void notifyWaiters(Purge purge, Set<Digest> deferredByLog) {
        counters.count(Counter.LOG_ERASURES_DEFERRED, deferredByLog.size());
        slowErasureCount =
                clock.getNowMillis() - purge.logStartMillis >= SLOW_ERASURE_MILLIS ? slowErasureCount + 1 : 0;
        running = false;
        if (notifyNextWaiters(purge)) {
            scheduler
                    .createTask(WorkClass.STORE_MAINTENANCE, () -> notifyNextWaiters(purge))
                    .wakeTask();
        }
    }

    private boolean notifyNextWaiters(Purge purge) {
        for (int count = 0; count < STEP_WAITER_COUNT && !purge.customerWaiters.isEmpty(); count++) {
            Waiter waiter = purge.customerWaiters.remove();
            store.runAfterDeferredErasures(
                    waiter.digest, () -> log.runAfterDeferredErasures(waiter.digest, waiter.onErased));
        }
        return !purge.customerWaiters.isEmpty();
    }

    private void countCompletion(Purge purge) {
        purge.incompleteCount--;
        while (!incompletePurges.isEmpty() && incompletePurges.element().incompleteCount == 0) {
            incompletePurges.remove().completionWaiters.forEach(backlogReader::runAfterPresentReads);
        }
    }
}
