package io.domicile.core.partition;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.QuarantinedCustomer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lists the customers who wait for an operator: those with a marked header, and those who are damaged on every replica. */
public final class QuarantineIndex {
    private QuarantineIndex() {}

    /** Lists at most {@code limit} customers from {@code first} to {@code last} inclusive, in digest order. */
    public static List<QuarantinedCustomer> listCustomers(Customers customers, Digest first, Digest last, int limit) {
        NavigableMap<Digest, QuarantinedCustomer> listed = new TreeMap<>();
        customers.getStore().getQuarantinedCustomers().subMap(first, true, last, true).entrySet().stream()
                .limit(limit)
                .forEach(entry -> listed.put(entry.getKey(), entry.getValue()));
        for (Digest digest : customers.listUnrepairableCustomers()) {
            Placement.Builder placement = customers.getHeader(digest).getPlacement().toBuilder();
            Quarantine.addReason(placement, QuarantineReason.QUARANTINE_REASON_DAMAGED);
            listed.put(digest, Quarantine.describeCustomer(digest, placement.build()));
        }
        return listed.subMap(first, true, last, true).values().stream()
                .limit(limit)
                .toList();
    }
}
