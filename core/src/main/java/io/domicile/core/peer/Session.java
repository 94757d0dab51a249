package io.domicile.core.peer;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Durability;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Lineage;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.OriginalDisk;
import io.domicile.storage.WriteAheadLog;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One period in which this shard forgets nothing that it told a peer. Peers drop the messages of other sessions, so an
 * acknowledgement from before a disk loss cannot count after it.
 */
public final class Session {
    /** How long a start waits for peers and witnesses, so that it depends on no other region or jurisdiction. */
    private static final long WITNESS_TIMEOUT_MILLIS = 2_500;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final WriteAheadLog log;
    private final Durability durability;
    private Lineage lineage = Lineage.getDefaultInstance();
    private long id;
    private long startPosition;
    private long startMillis;
    private long timeoutStartMillis;
    private boolean untrusted;
    private boolean confirmed;
    private boolean confirmedByWitnesses;
    private boolean open;

    public Session(
            ShardSettings settings,
            LocalClock clock,
            RandomGenerator random,
            WriteAheadLog log,
            Durability durability) {
        this.settings = settings;
        this.clock = clock;
        this.random = random;
        this.log = log;
        this.durability = durability;
    }

    /** Starts a session that stays silent until the state that it starts from is durable. */
    public void begin(boolean diskUntrusted, Runnable onOpen) {
        long newId = random.nextLong(1, Long.MAX_VALUE);
        id = newId;
        untrusted = diskUntrusted;
        // A rollback cannot make an untrusted disk less trustworthy.
        confirmed = diskUntrusted;
        confirmedByWitnesses = false;
        if (untrusted) {
            lineage = Lineage.newBuilder()
                    .setId(newId)
                    .setParentId(lineage.getId())
                    .setRecoveryCount(lineage.getRecoveryCount() + 1)
                    .addAllEndedLineageIds(lineage.getEndedLineageIdsList())
                    .setHasOtherLineage(lineage.getHasOtherLineage())
                    .setLocationId(lineage.getLocationId())
                    .addAllOriginals(lineage.getOriginalsList())
                    .build();
            persistLineage();
        }
        startPosition = log.getDurablePosition();
        open = false;
        durability.runWhenDurable(() -> {
            if (id == newId) {
                open = true;
                startMillis = clock.getNowMillis();
                restartTimeout();
            }
            onOpen.run();
        });
    }

    public long getId() {
        return id;
    }

    public Lineage getLineage() {
        return lineage;
    }

    public void restoreLineage(Lineage persisted) {
        lineage = persisted;
    }

    /** Stores that this disk is newer than the lineage {@code lineageId} of another disk, for peers that know only that. */
    public void recordEndedLineage(long lineageId) {
        if (!lineage.getEndedLineageIdsList().contains(lineageId)) {
            lineage = lineage.toBuilder().addEndedLineageIds(lineageId).build();
            persistLineage();
        }
    }

    /** Stores that the witnesses have confirmed the bootstrap for which this disk was formatted. */
    public void recordBootstrapConfirmation() {
        if (!lineage.getBootstrapConfirmed()) {
            lineage = lineage.toBuilder().setBootstrapConfirmed(true).build();
            persistLineage();
        }
    }

    /** Stores that a witness knows another disk or lineage of this node, because the witness can lose its own disk. */
    void recordOtherLineage() {
        if (!lineage.getHasOtherLineage()) {
            lineage = lineage.toBuilder().setHasOtherLineage(true).build();
            persistLineage();
        }
    }

    /**
     * Stores the location of the files. A copy at the location of its original has replaced that, and any other copy may have
     * left it behind.
     *
     * @param original describes that original if the files may be a copy, and is otherwise null
     */
    public void recordLocation(long locationId, @Nullable OriginalDisk original) {
        if (locationId != lineage.getLocationId()) {
            Lineage.Builder moved = lineage.toBuilder().setLocationId(locationId);
            if (original != null && lineage.getLocationId() != 0) {
                moved.addOriginals(original);
            }
            lineage = moved.build();
            persistLineage();
        }
    }

    /** Leaves the originals to a recovery, whose placeholder covers all other disks of the node. */
    public void clearOriginals() {
        if (lineage.getOriginalsCount() > 0) {
            lineage = lineage.toBuilder().clearOriginals().build();
            persistLineage();
        }
    }

    void persistLineage() {
        durability.append(LogRecord.newBuilder().setLineage(lineage).build());
    }

    public long getStartPosition() {
        return startPosition;
    }

    public boolean isUntrusted() {
        return untrusted;
    }

    public boolean isOpen() {
        return open;
    }

    /** Gives peers and witnesses the whole timeout from now on. */
    public void restartTimeout() {
        timeoutStartMillis = clock.getNowMillis();
    }

    /** Returns whether the session started untrusted, or {@link #confirmDisk} has succeeded. */
    boolean isConfirmed() {
        return confirmed;
    }

    public boolean isConfirmedByWitnesses() {
        return confirmedByWitnesses;
    }

    /** Notes that every witness has answered, and found no sign of an old disk. */
    void recordWitnessConfirmation() {
        confirmedByWitnesses = true;
    }

    /**
     * Notes that every peer that shares a partition has accepted this session. One of them took part in each quorum of
     * this disk, but it may have been rolled back too. So the witnesses must agree unless {@code arePeersTrusted}.
     */
    public void confirmDisk(boolean arePeersTrusted) {
        confirmed |= arePeersTrusted || confirmedByWitnesses;
    }

    /**
     * Returns whether the shard may take part in Raft. By then the support that an earlier process promised has run out,
     * and every reachable peer and witness has had time to report an old disk.
     */
    public boolean isSettled() {
        long nowMillis = clock.getNowMillis();
        return open
                && nowMillis - startMillis >= settings.supportMillis()
                && (confirmed || nowMillis - timeoutStartMillis >= WITNESS_TIMEOUT_MILLIS);
    }
}
