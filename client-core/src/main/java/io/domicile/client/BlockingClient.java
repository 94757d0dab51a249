package io.domicile.client;

import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.ResultPage;
import io.domicile.protocol.wire.Scan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@link DomicileClient}, waiting for the result and throwing {@link DomicileException}. A call waits at
 * most the request timeout, and ignores interrupts so that the outcome of a write is not lost. Thread-safe, but not for
 * use in callbacks of the asynchronous API.
 */
public final class BlockingClient {
    private final DomicileClient client;

    BlockingClient(DomicileClient client) {
        this.client = client;
    }

    public Placement createCustomer(String customerId, String home) {
        return awaitResult(() -> client.createCustomer(customerId, home));
    }

    public Placement createCustomer(String customerId, String home, RequestOptions options) {
        return awaitResult(() -> client.createCustomer(customerId, home, options));
    }

    public Placement locate(String customerId) {
        return awaitResult(() -> client.locate(customerId));
    }

    public Placement locate(String customerId, RequestOptions options) {
        return awaitResult(() -> client.locate(customerId, options));
    }

    public CustomerPage listCustomers(CustomerQuery query) {
        return awaitResult(() -> client.listCustomers(query));
    }

    CustomerPage listDigests(CustomerQuery query) {
        return awaitResult(() -> client.listDigests(query));
    }

    public List<String> openFeed(FeedStart start) {
        return awaitResult(() -> client.openFeed(start));
    }

    public List<String> openFeed(FeedStart start, int rangeCount) {
        return awaitResult(() -> client.openFeed(start, rangeCount));
    }

    public List<String> openFeed(FeedStart start, GapPolicy gaps) {
        return awaitResult(() -> client.openFeed(start, gaps));
    }

    public List<String> openFeed(FeedStart start, int rangeCount, GapPolicy gaps) {
        return awaitResult(() -> client.openFeed(start, rangeCount, gaps));
    }

    public FeedPage readChanges(String cursor) {
        return awaitResult(() -> client.readChanges(cursor));
    }

    public FeedPage readChanges(String cursor, GapPolicy gaps) {
        return awaitResult(() -> client.readChanges(cursor, gaps));
    }

    public CustomerChanges readCustomerChanges(String customerId, long afterVersion) {
        return awaitResult(() -> client.readCustomerChanges(customerId, afterVersion));
    }

    public GetResult get(String customerId, String key) {
        return awaitResult(() -> client.get(customerId, key));
    }

    public GetResult get(String customerId, String key, RequestOptions options) {
        return awaitResult(() -> client.get(customerId, key, options));
    }

    public TransactionResult getAll(String customerId, List<String> keys) {
        return awaitResult(() -> client.getAll(customerId, keys));
    }

    public TransactionResult getAll(String customerId, List<String> keys, RequestOptions options) {
        return awaitResult(() -> client.getAll(customerId, keys, options));
    }

    public WriteResult put(String customerId, String key, Contents value) {
        return awaitResult(() -> client.put(customerId, key, value));
    }

    public WriteResult put(String customerId, String key, Contents value, Condition condition, RequestOptions options) {
        return awaitResult(() -> client.put(customerId, key, value, condition, options));
    }

    public WriteResult delete(String customerId, String key) {
        return awaitResult(() -> client.delete(customerId, key));
    }

    public WriteResult delete(String customerId, String key, Condition condition, RequestOptions options) {
        return awaitResult(() -> client.delete(customerId, key, condition, options));
    }

    public ScanPage scan(String customerId, ScanQuery query) {
        return awaitResult(() -> client.scan(customerId, query));
    }

    public ScanPage scan(String customerId, ScanQuery query, RequestOptions options) {
        return awaitResult(() -> client.scan(customerId, query, options));
    }

    public TransactionResult transact(String customerId, List<Operation> operations) {
        return awaitResult(() -> client.transact(customerId, operations));
    }

    public TransactionResult transact(String customerId, List<Operation> operations, RequestOptions options) {
        return awaitResult(() -> client.transact(customerId, operations, options));
    }

    public String getJurisdiction() {
        return client.getJurisdiction();
    }

    public String getRegion() {
        return client.getRegion();
    }

    public PartResults transactAcross(List<Part> parts) {
        return awaitResult(() -> client.transactAcross(parts));
    }

    public PartResults transactAcross(List<Part> parts, RequestOptions options) {
        return awaitResult(() -> client.transactAcross(parts, options));
    }

    public Placement rehome(String customerId, String home) {
        return awaitResult(() -> client.rehome(customerId, home));
    }

    public Placement rehome(String customerId, String home, @Nullable Boolean pinned, RequestOptions options) {
        return awaitResult(() -> client.rehome(customerId, home, pinned, options));
    }

    public Placement rehome(String customerId, String home, @Nullable Boolean pinned, PlacementOptions options) {
        return awaitResult(() -> client.rehome(customerId, home, pinned, options));
    }

    public Move startMove(String customerId, String home, PlacementOptions options) {
        return awaitResult(() -> client.startMove(customerId, home, options));
    }

    public Move startMove(String customerId, String home) {
        return awaitResult(() -> client.startMove(customerId, home));
    }

    public Move eraseCustomer(String customerId) {
        return awaitResult(() -> client.eraseCustomer(customerId));
    }

    public Move eraseCustomer(String customerId, PlacementOptions options) {
        return awaitResult(() -> client.eraseCustomer(customerId, options));
    }

    public Move purgeCustomer(String customerId) {
        return awaitResult(() -> client.purgeCustomer(customerId));
    }

    public Move purgeCustomer(String customerId, PlacementOptions options) {
        return awaitResult(() -> client.purgeCustomer(customerId, options));
    }

    public void putHold(String customerId, Hold hold) {
        awaitResult(() -> client.putHold(customerId, hold));
    }

    public void putHold(String customerId, Hold hold, RequestOptions options) {
        awaitResult(() -> client.putHold(customerId, hold, options));
    }

    public void removeHold(String customerId, String name) {
        awaitResult(() -> client.removeHold(customerId, name));
    }

    public void removeHold(String customerId, String name, RequestOptions options) {
        awaitResult(() -> client.removeHold(customerId, name, options));
    }

    public List<Hold> listHolds(String customerId) {
        return awaitResult(() -> client.listHolds(customerId));
    }

    public Placement restoreCustomer(String customerId, List<Operation> puts) {
        return awaitResult(() -> client.restoreCustomer(customerId, puts));
    }

    public Placement restoreCustomer(String customerId, List<Operation> puts, RestoreOptions options) {
        return awaitResult(() -> client.restoreCustomer(customerId, puts, options));
    }

    Placement restoreRecords(RestoreRecords part) {
        return awaitResult(() -> client.restoreRecords(part));
    }

    public Placement releaseCustomer(String customerId) {
        return awaitResult(() -> client.releaseCustomer(customerId));
    }

    public void eraseDuplicate(String customerId) {
        awaitResult(() -> client.eraseDuplicate(customerId));
    }

    public Move getMove(String moveId) {
        return awaitResult(() -> client.getMove(moveId));
    }

    public Move abortMove(String moveId) {
        return awaitResult(() -> client.abortMove(moveId));
    }

    public List<ShardReport> getShardReports() {
        return awaitResult(() -> client.getShardReports());
    }

    public List<ShardReport> retireDisk(int nodeId, long diskId) {
        return awaitResult(() -> client.retireDisk(nodeId, diskId));
    }

    ExportPage readExportPage(String customerId, Scan scan, RequestOptions options) {
        return awaitResult(() -> client.readExportPage(customerId, scan, options));
    }

    Placement createCustomer(String customerId, String home, RequestOptions options, boolean awaitsImportedKeys) {
        return awaitResult(() -> client.createCustomer(customerId, home, options, awaitsImportedKeys));
    }

    TransactionResult transactInImport(String customerId, List<Operation> operations, Request importFields) {
        return awaitResult(() -> client.transactInImport(customerId, operations, importFields));
    }

    ResultPage listResults(RestoreRecords query) {
        return awaitResult(() -> client.listResults(query));
    }

    void importKeys(String customerId, ImportKeys command) {
        awaitResult(() -> client.importKeys(customerId, command));
    }

    private <T> T awaitResult(Supplier<CompletableFuture<T>> request) {
        if (client.isIoThread()) {
            throw new IllegalStateException("a blocking call on an I/O thread of the client would deadlock");
        }
        try {
            return request.get().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof DomicileException cause ? cause.copyWithStackTrace() : e;
        }
    }
}
