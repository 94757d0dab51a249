package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Environment.require;

import io.domicile.client.ListSlice;
import io.domicile.client.internal.ListCollector;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerList;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Lists one jurisdiction again and again. Each page must have, in order, exactly the customers of its digest range who
 * were resident while it was read. A customer who arrived or left meanwhile may be either listed or omitted.
 */
final class ListingChecker {
    private static final int MAX_INTERVAL_MILLIS = 200;

    private final Cluster cluster;
    private final EventQueue events;
    private final int jurisdiction;
    private final SplittableRandom random;
    private boolean isStopped;

    ListingChecker(Cluster cluster, int jurisdiction) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        events = cluster.environment.events;
        random = cluster.environment.createRandom("listing " + jurisdiction);
    }

    /** Returns a page, or fails if a request does. */
    static CompletableFuture<ListCollector.Page> collectPage(
            Cluster cluster, SimulatedClient client, Digest first, Digest last, ListCustomers.Builder command) {
        return new ListCollector(
                        cluster.scenario.topology(),
                        command.setLastDigestHigh(last.high())
                                .setLastDigestLow(last.low())
                                .build(),
                        request -> {
                            CompletableFuture<CustomerList> list = new CompletableFuture<>();
                            request.setIssuer(Scenario.JURISDICTIONS.get(client.machine.jurisdiction));
                            client.submit(request.build(), null, response -> {
                                if (response.hasCustomerList()) {
                                    list.complete(response.getCustomerList());
                                } else {
                                    list.completeExceptionally(new IllegalStateException(
                                            response.getFailure().getDetail()));
                                }
                            });
                            return list;
                        },
                        cluster.environment.events::getNowNanos)
                .collectPage(first);
    }

    void startListing() {
        int sliceCount = 1 + random.nextInt(3);
        ListSlice slice = new ListSlice(random.nextInt(sliceCount), sliceCount);
        readPage(slice.getFirstDigest(), slice.getLastDigest());
    }

    void stop() {
        isStopped = true;
    }

    private void readPage(Digest first, Digest last) {
        if (isStopped) {
            return;
        }
        Map<Customer, CustomerHeader> startHeaders = getHeaders();
        ListCustomers.Builder command = ListCustomers.newBuilder().setLimit(1 + random.nextInt(3));
        // The check runs as an event of its own, since a future would swallow its failure.
        collectPage(cluster, drawElement(random, cluster.listClients(jurisdiction)), first, last, command)
                .whenComplete((page, _) -> events.scheduleMillis(0, () -> {
                    if (page != null) {
                        checkPage(page, first, last, startHeaders);
                    }
                    Digest next = page == null ? first : page.next();
                    cluster.environment.addCount(page == null ? "listing_failures" : "listing_pages", 1);
                    events.scheduleMillis(
                            1 + random.nextInt(MAX_INTERVAL_MILLIS),
                            next == null ? this::startListing : () -> readPage(next, last));
                }));
    }

    private void checkPage(
            ListCollector.Page page, Digest first, Digest last, Map<Customer, CustomerHeader> startHeaders) {
        Digest end = page.next() == null ? last.getSuccessor() : page.next();
        Map<Digest, CustomerListEntry> entries = new HashMap<>();
        Digest minDigest = first;
        for (CustomerListEntry entry : page.entries()) {
            Digest digest = new Digest(entry.getDigestHigh(), entry.getDigestLow());
            require(
                    isInRange(digest, minDigest, end),
                    Invariant.LISTING,
                    () -> digest + " is repeated, or out of order or range");
            minDigest = digest.getSuccessor();
            entries.put(digest, entry);
        }
        Map<Customer, CustomerHeader> endHeaders = getHeaders();
        for (Customer customer : cluster.monitor.customers) {
            if (startHeaders.containsKey(customer)
                    && endHeaders.containsKey(customer)
                    && isInRange(customer.digest(), first, end)) {
                checkCustomer(
                        customer, entries.get(customer.digest()), startHeaders.get(customer), endHeaders.get(customer));
            }
        }
    }

    private void checkCustomer(Customer customer, CustomerListEntry entry, CustomerHeader start, CustomerHeader end) {
        boolean wasResident = Customers.isResident(start);
        if (wasResident == Customers.isResident(end) && start.getGeneration() == end.getGeneration()) {
            cluster.environment.addCount(wasResident ? "listed_residents" : "unlisted_nonresidents", 1);
            require(
                    wasResident == (entry != null),
                    Invariant.LISTING,
                    () -> "the listing of " + Scenario.JURISDICTIONS.get(jurisdiction)
                            + (wasResident ? " omits resident " : " has absent ") + customer);
        }
        require(
                entry == null
                        || (entry.getCustomerId().toStringUtf8().equals(customer.id())
                                && (!wasResident || entry.getVersion() >= start.getVersion()))
                        || (entry.getQuarantineReasonsCount() > 0
                                && entry.getQuarantineReasonsList().getLast()
                                        == QuarantineReason.QUARANTINE_REASON_DAMAGED),
                Invariant.LISTING,
                () -> customer + " is listed with another id, or a version below " + start.getVersion());
    }

    /** Returns the newest applied header of each customer whose history no disaster has touched. */
    private Map<Customer, CustomerHeader> getHeaders() {
        Map<Customer, CustomerHeader> headers = new HashMap<>();
        for (Customer customer : cluster.monitor.customers) {
            PlacementTracker tracker = cluster.monitor.getTracker(customer);
            if (!tracker.hasLostHistory()) {
                headers.put(
                        customer,
                        Objects.requireNonNullElse(
                                tracker.getLatestHeader(jurisdiction), CustomerHeader.getDefaultInstance()));
            }
        }
        return headers;
    }

    private static boolean isInRange(Digest digest, Digest first, Digest end) {
        return digest.compareTo(first) >= 0 && digest.compareTo(end) < 0;
    }
}
