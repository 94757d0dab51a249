package io.domicile.client;

import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.ResultPage;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.ShardStatusQuery;
import io.domicile.protocol.wire.Transaction;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The calls that only Domicile's own nodes and tools make. They need role admin, and {@code domicile-client} omits them. */
public final class OperatorCalls {
    private OperatorCalls() {}

    /**
     * Makes {@link RequestOptions#maxReadBytes} cover the stored result of a repeated write too. The caller must then repeat
     * every {@code too_large} request without a limit, because it may have taken effect earlier.
     */
    public static void limitReplays(DomicileClient client) {
        client.limitReplays();
    }

    /** For a gateway, whose callers send all parts of a transaction to a node of the hinted jurisdiction. Omits a hint unless it applies to all. */
    public static void restrictTransactionHints(DomicileClient client) {
        client.restrictTransactionHints();
    }

    public static CompletableFuture<List<ShardReport>> getShardReports(DomicileClient client, ShardStatusQuery query) {
        return client.getShardReports(query);
    }

    /** Sends a request that addresses a shard. */
    public static CompletableFuture<Response> callShard(
            DomicileClient client, int nodeId, int shardIndex, Request request) {
        return client.callShard(new ShardAddress(nodeId, shardIndex), request);
    }

    /** Sends one step of {@code region recover}, <b>which can lose acknowledged writes</b>, to every shard. */
    public static CompletableFuture<List<ShardReport>> forceRebuild(DomicileClient client, ForcedRebuild order) {
        return client.forceRebuild(order);
    }

    public static CompletableFuture<io.domicile.protocol.wire.TransactionResult> transactOnCatalog(
            DomicileClient client, Transaction transaction) {
        return client.transactOnCatalog(transaction);
    }

    /** With {@code awaitsImportedKeys}, the customer refuses keyed transactions until an {@link #importKeys} with {@code is_last}. Role app suffices. */
    public static Placement createCustomer(
            BlockingClient client, String customerId, String home, RequestOptions options, boolean awaitsImportedKeys) {
        return client.createCustomer(customerId, home, options, awaitsImportedKeys);
    }

    /** {@code importFields} has only {@code import_run_id}, {@code replaced_import_run_id} and {@code import_batch}. Role app suffices. */
    public static TransactionResult transactInImport(
            BlockingClient client, String customerId, List<Operation> operations, Request importFields) {
        return client.transactInImport(customerId, operations, importFields);
    }

    /** Makes each idempotency key of {@code command} that the customer lacks answer with {@code outcome_unknown}. Role app suffices. */
    public static void importKeys(BlockingClient client, String customerId, ImportKeys command) {
        client.importKeys(customerId, command);
    }

    /** Sends a {@code scan} that has an {@code export_cursor}. Role app suffices. */
    public static ExportPage readExportPage(BlockingClient client, String customerId, Scan scan) {
        return readExportPage(client, customerId, scan, RequestOptions.DEFAULT);
    }

    /** With {@link RequestOptions#maxReadBytes}, it fails as {@code too_large} unless the page is the last. */
    public static ExportPage readExportPage(
            BlockingClient client, String customerId, Scan scan, RequestOptions options) {
        return client.readExportPage(customerId, scan, options);
    }

    public static CompletableFuture<ScanResult> scanCatalog(DomicileClient client, Scan scan) {
        return client.scanCatalog(scan);
    }

    /** Sends a request without contents that names its customer by digest, such as a {@code transaction_control}. */
    public static CompletableFuture<Response> sendRequest(DomicileClient client, Request request) {
        return client.sendRequest(request);
    }

    /** Succeeds if a replica confirms that the customer resides in the client's jurisdiction. It uses no cached confirmation.
     * The result is the number of milliseconds since that replica began to erase for a recent purge of the customer. */
    public static CompletableFuture<OptionalLong> probeResidence(
            DomicileClient client, String customerId, boolean acceptsLeaseDenial) {
        return client.probeResidence(customerId, acceptsLeaseDenial);
    }

    /** Like {@link BlockingClient#listCustomers}, but the nodes send no customer id. */
    public static CustomerPage listDigests(DomicileClient client, CustomerQuery query) {
        return client.asBlocking().listDigests(query);
    }

    /** Sends one part of a restore, which may come from a backup. */
    public static Placement restoreRecords(BlockingClient client, RestoreRecords part) {
        return client.restoreRecords(part);
    }

    /** Sends a {@code query} that has {@code list_results_from}. */
    public static ResultPage listResults(BlockingClient client, RestoreRecords query) {
        return client.listResults(query);
    }

    public static Failure getFailure(DomicileException error) {
        return error.getFailure();
    }

    public static DomicileException createError(Failure failure) {
        return new DomicileException(failure, RequestTrace.NOT_SENT);
    }

    /** Returns the failure of a transaction across customers whose part at {@code index} has {@code error}. */
    public static DomicileException addPartIndex(DomicileException error, int index) {
        return error.copyWithPartIndex(index);
    }
}
