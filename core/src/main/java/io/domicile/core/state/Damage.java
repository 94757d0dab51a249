package io.domicile.core.state;

import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.SalvageReply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a shard remembers about one damaged customer until its records are replaced. The log keeps applying changes to
 * it, so a peer's copy can be behind when it arrives. The latest changes are retained to roll such a copy forward.
 */
public final class Damage {
    /** A reply can have 8 MiB, so the attempts of a restore must not each ask for one. */
    private static final long SALVAGE_RETRY_MILLIS = 2_000;

    /** They describe the customer's present sequence number. */
    private final Map<Integer, SalvageReply> salvagesByReplicaId = new HashMap<>();

    private @Nullable Long salvageStartMillis;
    private final ArrayDeque<Change> retainedChanges = new ArrayDeque<>();
    private final Set<Integer> damagedReplicaIds = new HashSet<>();
    private long baseSequence;
    private long retainedBytes;
    private long nextRequestMillis = -1;
    private boolean unrepairable;

    Damage(long sequence) {
        baseSequence = sequence;
    }

    /** Returns the lowest sequence number of a copy that can repair the customer. */
    public long getBaseSequence() {
        return baseSequence;
    }

    /** Returns whether every other replica has answered that its records of the customer are damaged too. */
    public boolean isUnrepairable() {
        return unrepairable;
    }

    /** Returns when to ask for a copy, or -1 before the first request. */
    public long getNextRequestMillis() {
        return nextRequestMillis;
    }

    public void setNextRequestMillis(long millis) {
        nextRequestMillis = millis;
    }

    public void recordAnswer(int replicaId, boolean damaged, List<Integer> otherReplicaIds) {
        if (damaged) {
            damagedReplicaIds.add(replicaId);
        } else {
            damagedReplicaIds.remove(replicaId);
        }
        unrepairable = damagedReplicaIds.containsAll(otherReplicaIds);
    }

    public @Nullable SalvageReply findSalvage(int replicaId) {
        return salvagesByReplicaId.get(replicaId);
    }

    public void recordSalvage(int replicaId, SalvageReply reply) {
        salvagesByReplicaId.put(replicaId, reply);
    }

    /** Returns whether the peers may be asked at {@code nowMillis} of a monotonic clock, and assumes that they are. */
    public boolean tryStartSalvage(long nowMillis) {
        if (salvageStartMillis != null && nowMillis - salvageStartMillis < SALVAGE_RETRY_MILLIS) {
            return false;
        }
        salvageStartMillis = nowMillis;
        return true;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Adds the change that is applied next, and drops the oldest ones beyond {@code maxBytes}. */
    void retainChange(Change change, long maxBytes) {
        salvagesByReplicaId.clear();
        salvageStartMillis = null;
        retainedChanges.add(change);
        retainedBytes += change.getSerializedSize();
        while (retainedBytes > maxBytes) {
            Change dropped = retainedChanges.remove();
            retainedBytes -= dropped.getSerializedSize();
            baseSequence = dropped.getHeader().getSequence();
        }
    }

    /** Lists the changes that follow {@code sequence}, which is at least {@link #getBaseSequence}. */
    List<Change> listChangesAfter(long sequence) {
        return retainedChanges.stream()
                .filter(change -> change.getHeader().getSequence() > sequence)
                .toList();
    }
}
