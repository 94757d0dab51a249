package io.domicile.core.customer;

import static io.domicile.protocol.wire.Residence.RESIDENCE_ABSENT;
import static io.domicile.protocol.wire.Residence.RESIDENCE_FROZEN;
import static io.domicile.protocol.wire.Residence.RESIDENCE_PREPARED;
import static io.domicile.protocol.wire.Residence.RESIDENCE_RESIDENT;
import static io.domicile.protocol.wire.Residence.RESIDENCE_STAGING;

import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.util.List;

/** The legal changes of a customer's {@link Residence} in one jurisdiction. No other class sets the residence of a placement. */
public enum PlacementTransition {
    CREATE(RESIDENCE_RESIDENT, RESIDENCE_ABSENT),

    // The source of a move, an erasure or a purge.
    FREEZE(RESIDENCE_FROZEN, RESIDENCE_RESIDENT),
    /** Ends a freeze, or aborts the move. */
    UNFREEZE(RESIDENCE_RESIDENT, RESIDENCE_RESIDENT, RESIDENCE_FROZEN),
    /** An absent customer departs if it was lost, and is erased or claimed by another jurisdiction. */
    DEPART(RESIDENCE_ABSENT, RESIDENCE_RESIDENT, RESIDENCE_FROZEN, RESIDENCE_ABSENT),

    // The destination of a move. A new stream or attempt replaces a staged or prepared copy.
    STAGE(RESIDENCE_STAGING, RESIDENCE_ABSENT, RESIDENCE_STAGING, RESIDENCE_PREPARED),
    PREPARE(RESIDENCE_PREPARED, RESIDENCE_ABSENT, RESIDENCE_STAGING, RESIDENCE_PREPARED),
    ARRIVE(RESIDENCE_RESIDENT, RESIDENCE_PREPARED),
    DISCARD_COPY(RESIDENCE_ABSENT, RESIDENCE_ABSENT, RESIDENCE_STAGING, RESIDENCE_PREPARED),

    /** A restore starts on a lost customer. */
    RESTORE(RESIDENCE_RESIDENT, RESIDENCE_ABSENT),

    // A recovery or a seed has lost an unknown number of transitions, so any residence can precede its result.
    RECOVER_AS_RESIDENT(RESIDENCE_RESIDENT, Residence.values()),
    RECOVER_AS_ABSENT(RESIDENCE_ABSENT, Residence.values());

    private final Residence target;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Residence> sources;

    PlacementTransition(Residence target, Residence... sources) {
        this.target = target;
        this.sources = List.of(sources);
    }

    /**
     * Sets the residence of {@code placement}, and returns it.
     *
     * @throws IllegalArgumentException if the transition is illegal from the present residence
     */
    public Placement.Builder applyTo(Placement.Builder placement) {
        if (!sources.contains(placement.getResidence())) {
            throw new IllegalArgumentException("transition " + this + " needs a residence in " + sources
                    + ", but the placement with epoch " + placement.getEpoch() + " and attempt "
                    + placement.getAttempt() + " has " + placement.getResidence());
        }
        return placement.setResidence(target);
    }
}
