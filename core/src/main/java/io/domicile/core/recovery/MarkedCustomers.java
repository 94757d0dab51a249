package io.domicile.core.recovery;

import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.LossMarks;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.LinkedHashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each new quarantine, and lists the customers who need attention without one. */
public final class MarkedCustomers {
    private static final Logger LOG = LoggerFactory.getLogger(MarkedCustomers.class);

    private final LocalShard localShard;
    private final Set<String> unrepeatedErasures = new LinkedHashSet<>();
    private final Set<String> rolledBackCustomers = new LinkedHashSet<>();

    MarkedCustomers(LocalShard localShard) {
        this.localShard = localShard;
    }

    public void observePlacement(Digest digest, Placement previous, Placement placement) {
        QuarantineReason reason = Quarantine.getReason(placement);
        if (reason != Quarantine.getReason(previous) && Quarantine.isQuarantined(placement)) {
            LOG.warn("{}: customer {} is quarantined as {}", localShard, digest, Quarantine.getName(reason));
        }
        if (placement.getHasGap()) {
            rolledBackCustomers.remove(digest.toString());
        } else if (LossMarks.needsAcceptance(placement) && !digest.isCatalog()) {
            addCustomer(rolledBackCustomers, digest, "has lost the changes after its newest intact copy");
        }
    }

    void addUnrepeatedErasure(Digest digest, String home) {
        addCustomer(
                unrepeatedErasures,
                digest,
                "was erased, and is in the restored data of " + home
                        + "; erase it again, unless its id was created again");
    }

    RecoveryStatus.Builder createStatus() {
        return RecoveryStatus.newBuilder()
                .addAllUnrepeatedErasures(unrepeatedErasures)
                .addAllRolledBackCustomers(rolledBackCustomers);
    }

    void clearLists() {
        unrepeatedErasures.clear();
        rolledBackCustomers.clear();
    }

    private void addCustomer(Set<String> listed, Digest digest, String description) {
        if (!listed.contains(digest.toString())) {
            LOG.warn("{}: customer {} {}", localShard, digest, description);
        }
        if (listed.size() < Limits.MAX_LISTED_MOVES) {
            listed.add(digest.toString());
        }
    }
}
