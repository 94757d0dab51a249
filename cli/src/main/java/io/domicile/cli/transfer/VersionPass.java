package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.connection.Router;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Digest;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** The first pass of an export, which adds the version of each customer to an {@link ExportCut}. */
record VersionPass(Router router, Executor executor, Exporter.Selection selection, TransferProgress progress) {
    private static final int MAX_PENDING_READS = 512;

    void readVersions(Iterator<InputCustomer> customers, ExportCut cut) {
        Queue<CompletableFuture<Version>> pendingReads = new ArrayDeque<>();
        while (customers.hasNext()) {
            InputCustomer input = customers.next();
            ResidentIterator.Position position = input.listingPosition();
            if (position != null) {
                cut.addVersion(
                        router.getClient(position.jurisdiction()),
                        Digest.parseHex(position.digest()).low(),
                        input.listedVersion());
                continue;
            }
            pendingReads.add(CompletableFuture.completedFuture(input)
                    .thenApply(each -> each.selectJurisdiction(router))
                    .thenApplyAsync(
                            customerId -> Retries.sendRequest(
                                    () -> router.routeClient(customerId, client -> readVersion(client, customerId))),
                            executor));
            if (pendingReads.size() == MAX_PENDING_READS) {
                finishRead(pendingReads.remove(), cut);
            }
        }
        pendingReads.forEach(read -> finishRead(read, cut));
    }

    private record Version(DomicileClient client, Digest digest, long version) {}

    /** Only an export page reads a quarantined customer. */
    private Version readVersion(DomicileClient client, String customerId) {
        long version = selection == Exporter.Selection.SERVED
                ? client.asBlocking().getAll(customerId, List.of("-")).version()
                : selection
                        .readPage(client.asBlocking(), customerId, ByteString.EMPTY, RequestOptions.DEFAULT)
                        .getVersion();
        return new Version(client, client.computeDigest(customerId), version);
    }

    /** The second pass reports a line that cannot succeed. */
    private void finishRead(CompletableFuture<Version> read, ExportCut cut) {
        try {
            Version result = read.join();
            cut.addVersion(result.client(), result.digest().low(), result.version());
        } catch (CompletionException e) {
            if (e.getCause() instanceof DomicileException cause && cause.isRetryable()) {
                throw progress.createInterruption(cause);
            }
        }
    }
}
