package io.domicile.bench.load;

import io.domicile.bench.LocalNode;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.FinalStateCheck;
import io.domicile.bench.check.MarkerSearch;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.Violation;
import io.domicile.bench.report.BenchReport;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** The checks after the last request: every record of every customer, and the bytes in the nodes' files. */
final class FinalVerifier {
    private static final ScanQuery ALL_RECORDS = ScanQuery.ofPrefix("").withLimit(Limits.MAX_SCAN_RECORDS);

    private final RunContext context;
    private final ClientPool clients;
    private final List<Customer> customers;
    private final ProgressListener progress;
    private final AtomicLong transferSum = new AtomicLong();

    /** The remaining customers of these jurisdictions count as unverified, instead of each waiting for a timeout. */
    private final Set<Integer> unavailableJurisdictions = ConcurrentHashMap.newKeySet();

    FinalVerifier(RunContext context, ClientPool clients, List<Customer> customers, ProgressListener progress) {
        this.clients = clients;
        this.context = context;
        this.customers = customers;
        this.progress = progress;
    }

    void verifyRecords() throws IOException, InterruptedException {
        CustomerSweep.visitCustomers(customers, "verified", progress, this::verifyCustomer);
        if (transferSum.get() != 0 && unavailableJurisdictions.isEmpty()) {
            context.violations()
                    .addResult(
                            0,
                            new Violation(
                                    Violation.Kind.WRONG_BALANCE,
                                    "the sum of all customers' transfers is " + transferSum + ", not 0"));
        }
    }

    BenchReport.ByteSearch searchFiles(ContentGenerator contents, List<LocalNode> nodes)
            throws IOException, InterruptedException {
        List<MarkerSearch> searches = new ArrayList<>();
        List<Future<?>> futures = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (LocalNode node : nodes) {
                int jurisdiction = context.regions().getJurisdictionNames().indexOf(node.jurisdiction());
                MarkerSearch search = new MarkerSearch(contents, customers, jurisdiction, context.violations());
                searches.add(search);
                futures.add(executor.submit(() -> {
                    for (Path directory : node.listDirectories()) {
                        search.searchDirectory(directory);
                    }
                    return null;
                }));
            }
            do {
                progress.reportProgress("searching the files of " + nodes.size() + " nodes for foreign bytes");
            } while (!Futures.awaitAll(futures));
        }
        BitSet residents = new BitSet();
        searches.forEach(search -> residents.or(search.getFoundResidents()));
        long byteCount = searches.stream().mapToLong(MarkerSearch::getByteCount).sum();
        return new BenchReport.ByteSearch(nodes.size(), byteCount, residents.cardinality());
    }

    private void verifyCustomer(Customer customer) throws InterruptedException {
        Residence residence = customer.getResidence();
        int jurisdiction = residence.getJurisdiction();
        if (unavailableJurisdictions.contains(jurisdiction)) {
            reportUnverified(customer, "its jurisdiction is unavailable");
            return;
        }
        DomicileClient client = clients.getHomeClient(customer);
        FinalStateCheck check = new FinalStateCheck(customer, context.violations());
        try {
            for (Optional<ScanQuery> next = Optional.of(ALL_RECORDS); next.isPresent(); ) {
                ScanQuery query = next.get();
                ScanPage page = CustomerSweep.callWithRetries(() -> client.scan(customer.getId(), query));
                page.records().forEach(check::checkEntry);
                next = page.nextQuery();
            }
            check.finishCheck();
            transferSum.addAndGet(check.sumTransfers());
        } catch (DomicileException error) {
            if (error.isRetryable()) {
                unavailableJurisdictions.add(jurisdiction);
            }
            reportUnverified(customer, String.valueOf(error.getMessage()));
        }
    }

    private void reportUnverified(Customer customer, String cause) {
        context.violations()
                .addResult(
                        customer.getIndex(),
                        new Violation(Violation.Kind.UNVERIFIED_CUSTOMER, "the final scan failed: " + cause));
    }
}
