package io.domicile.core.recovery;

import io.domicile.core.partition.LossMarks;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Placement;
import java.util.LinkedHashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and lists the customers whose {@link LossMarks} this process has applied. */
public final class MarkedCustomers {
    private static final Logger LOG = LoggerFactory.getLogger(MarkedCustomers.class);

    private final LocalShard localShard;
    private final Set<String> customersWithGaps = new LinkedHashSet<>();
    private final Set<String> rolledBackCustomers = new LinkedHashSet<>();

    MarkedCustomers(LocalShard localShard) {
        this.localShard = localShard;
    }

    public void observePlacement(Digest digest, Placement previous, Placement placement) {
        if (digest.isCatalog()) {
            return;
        }
        if (placement.getHasGap()) {
            rolledBackCustomers.remove(digest.toString());
            addCustomer(customersWithGaps, digest, "has lost earlier writes and kept later ones; restore or erase it");
        } else if (LossMarks.needsAcceptance(placement)) {
            addCustomer(rolledBackCustomers, digest, "has lost the changes after its newest intact copy");
        } else if (previous.getHasGap()) {
            customersWithGaps.remove(digest.toString());
        }
    }

    Set<String> getCustomersWithGaps() {
        return customersWithGaps;
    }

    Set<String> getRolledBackCustomers() {
        return rolledBackCustomers;
    }

    void clearLists() {
        customersWithGaps.clear();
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
