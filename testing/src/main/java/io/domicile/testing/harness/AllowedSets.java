package io.domicile.testing.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The jurisdictions that may hold each customer's contents over time, as far as an outside observer can tell. A
 * jurisdiction is allowed from just before the request that brings the customer there, until the observer has seen
 * {@code done} or {@code aborted}. Times are {@link System#nanoTime} values. Thread-safe.
 */
final class AllowedSets {
    /** The destination of an erase. */
    static final String NO_JURISDICTION = "";

    /** One period in which one jurisdiction is allowed. */
    static final class Grant {
        private final int customerIndex;
        private final String jurisdiction;
        private final long startNanos;
        private long endNanos = Long.MAX_VALUE;

        private Grant(int customerIndex, String jurisdiction, long startNanos) {
            this.customerIndex = customerIndex;
            this.jurisdiction = jurisdiction;
            this.startNanos = startNanos;
        }

        private boolean isOpen() {
            return endNanos == Long.MAX_VALUE;
        }
    }

    private final Map<Integer, List<Grant>> grantsByCustomer = new HashMap<>();

    /** Allows {@code jurisdiction}, before a creation or a move to it is requested. */
    synchronized Grant openGrant(int customerIndex, String jurisdiction) {
        Grant grant = new Grant(customerIndex, jurisdiction, System.nanoTime());
        grantsByCustomer.computeIfAbsent(customerIndex, _ -> new ArrayList<>()).add(grant);
        return grant;
    }

    /** Ends the grant of an aborted move's destination. */
    synchronized void closeGrant(Grant grant) {
        grant.endNanos = Math.min(grant.endNanos, System.nanoTime());
    }

    /** Ends every grant older than a done move's destination, because {@code done} covers earlier moves too. */
    synchronized void closeEarlierGrants(Grant grant) {
        List<Grant> grants = listGrants(grant.customerIndex);
        grants.subList(0, grants.indexOf(grant)).forEach(this::closeGrant);
    }

    /** Returns whether {@code jurisdiction} was allowed at any time from {@code startNanos} to {@code endNanos}. */
    synchronized boolean isAllowed(int customerIndex, String jurisdiction, long startNanos, long endNanos) {
        for (Grant grant : listGrants(customerIndex).reversed()) {
            if (grant.jurisdiction.equals(jurisdiction)
                    && grant.startNanos <= endNanos
                    && startNanos < grant.endNanos) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the customer resides in {@code jurisdiction} and has no unfinished move. */
    synchronized boolean isOnlyAllowedIn(int customerIndex, String jurisdiction) {
        return listGrants(customerIndex).stream()
                .filter(Grant::isOpen)
                .map(grant -> grant.jurisdiction)
                .toList()
                .equals(List.of(jurisdiction));
    }

    /** Returns the customer's latest grants, for a violation's detail. */
    synchronized String describeGrants(int customerIndex, RunLog log) {
        List<Grant> grants = listGrants(customerIndex);
        return grants.stream()
                .skip(Math.max(0, grants.size() - 6))
                .map(grant -> "'%s' %s to %s"
                        .formatted(
                                grant.jurisdiction,
                                log.formatTime(grant.startNanos),
                                grant.isOpen() ? "now" : log.formatTime(grant.endNanos)))
                .toList()
                .toString();
    }

    private List<Grant> listGrants(int customerIndex) {
        return grantsByCustomer.getOrDefault(customerIndex, List.of());
    }
}
