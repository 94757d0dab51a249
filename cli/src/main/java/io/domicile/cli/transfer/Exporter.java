package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one version of each customer's records as {@link RecordLine}s, in the order of the customers and then of the
 * keys. A small customer is one page, and any other is read through {@link ExportPages}.
 */
final class Exporter {
    // The first pages of the customers of several windows are fetched concurrently, and held in memory.
    private static final int WINDOW_CUSTOMERS = 128;
    private static final int MAX_PENDING_WINDOWS = 4;
    private static final RequestOptions PREFETCH_OPTIONS = RequestOptions.DEFAULT.withMaxReadBytes(32 << 10);

    /** A first page above the prefetch's limit is fetched at most this many customers ahead of the output. */
    private static final int MAX_LARGE_PAGES = 4;

    private final Router router;
    private final Executor executor;
    private final CheckedOutputStream output;
    private final TransferProgress progress;
    private final Selection selection;
    private final Path spillDirectory;

    /** Null if each customer may have a state of another time. */
    private final @Nullable ExportCut cut;

    private long windowRecordCount;
    private long windowByteCount;

    /** The records that an export reads. */
    enum Selection {
        SERVED,
        SERVED_OR_QUARANTINED,
        DUPLICATE;

        ExportPage readPage(BlockingClient client, String customerId, ByteString cursor, RequestOptions options) {
            return OperatorCalls.readExportPage(
                    client,
                    customerId,
                    Scan.newBuilder()
                            .setExportCursor(cursor)
                            .setAllowsGap(this == SERVED_OR_QUARANTINED)
                            .setReadsDuplicate(this == DUPLICATE)
                            .setIncludesIdempotencyKeys(true)
                            .build(),
                    options);
        }
    }

    private sealed interface FirstPage {}

    /** The output of a customer whose first page is the only one. */
    private record EncodedCustomer(ByteString lines, long recordCount) implements FirstPage {}

    private record UnfinishedExport(String customerId, String jurisdiction, ExportPage page) implements FirstPage {}

    /** A large customer whose version on the nodes is not that of the cut. */
    private record ChangedCustomer(String customerId, String jurisdiction) implements FirstPage {}

    private record PendingCustomer(InputCustomer input, CompletableFuture<FirstPage> firstPage) {}

    /** A flush of {@code output} must make it as durable as the checkpoint. */
    Exporter(
            Router router,
            Executor executor,
            CheckedOutputStream output,
            TransferProgress progress,
            Path spillDirectory,
            Selection selection,
            @Nullable ExportCut cut) {
        this.cut = cut;
        this.router = router;
        this.executor = executor;
        this.output = output;
        this.progress = progress;
        this.spillDirectory = spillDirectory;
        this.selection = selection;
    }

    /** Exports the remaining {@code customers}, and flushes the output. A checkpoint follows each window. */
    void exportCustomers(Iterator<InputCustomer> customers) throws IOException {
        Queue<List<PendingCustomer>> pendingWindows = new ArrayDeque<>();
        while (customers.hasNext()) {
            pendingWindows.add(startWindow(customers));
            if (pendingWindows.size() == MAX_PENDING_WINDOWS) {
                finishWindow(pendingWindows.remove());
            }
        }
        while (!pendingWindows.isEmpty()) {
            finishWindow(pendingWindows.remove());
        }
    }

    private List<PendingCustomer> startWindow(Iterator<InputCustomer> customers) {
        List<PendingCustomer> window = new ArrayList<>();
        while (window.size() < WINDOW_CUSTOMERS && customers.hasNext()) {
            InputCustomer input = customers.next();
            // The jurisdiction is selected on this thread, since the concurrent requests do not keep the input's order.
            window.add(new PendingCustomer(
                    input,
                    CompletableFuture.completedFuture(input)
                            .thenApply(each -> each.selectJurisdiction(router))
                            .thenApplyAsync(customerId -> prefetchCustomer(input, customerId), executor)));
        }
        return window;
    }

    private void finishWindow(List<PendingCustomer> window) throws IOException {
        List<Rejection> rejections = new ArrayList<>();
        windowRecordCount = 0;
        windowByteCount = 0;
        Queue<PendingCustomer> nextCustomers = new ArrayDeque<>();
        for (PendingCustomer customer : window) {
            nextCustomers.add(refetchLargePage(customer));
            if (nextCustomers.size() == MAX_LARGE_PAGES) {
                finishCustomer(nextCustomers.remove(), rejections);
            }
        }
        while (!nextCustomers.isEmpty()) {
            finishCustomer(nextCustomers.remove(), rejections);
        }
        output.flush();
        progress.finishLines(
                window.getLast().input().lineNumber(),
                window.getLast().input().inputChecksum(),
                window.getLast().input().listingPosition(),
                windowRecordCount,
                rejections,
                windowByteCount,
                output.getChecksum().getValue());
    }

    private PendingCustomer refetchLargePage(PendingCustomer customer) {
        return new PendingCustomer(
                customer.input(),
                customer.firstPage()
                        .exceptionallyCompose(error -> error.getCause() instanceof DomicileException cause
                                        && cause.getCode() == ErrorCode.TOO_LARGE
                                ? CompletableFuture.supplyAsync(() -> startExport(customer.input()), executor)
                                : CompletableFuture.failedFuture(error)));
    }

    private void finishCustomer(PendingCustomer customer, List<Rejection> rejections) throws IOException {
        try {
            switch (customer.firstPage().join()) {
                case EncodedCustomer encoded -> {
                    encoded.lines().writeTo(output);
                    countOutput(encoded.recordCount(), encoded.lines().size());
                }
                case UnfinishedExport export -> finishExport(export);
                case ChangedCustomer changed -> writeFromBackup(changed.customerId(), changed.jurisdiction());
            }
        } catch (CompletionException | DomicileException | CommandException e) {
            // All requests precede the customer's first line, so the output has no part of it.
            Throwable cause = e instanceof CompletionException ? e.getCause() : e;
            if (cause instanceof DomicileException failure && failure.isRetryable()) {
                throw progress.createInterruption(failure);
            }
            long lineNumber = customer.input().lineNumber();
            ResidentIterator.Position position = customer.input().listingPosition();
            if (position == null) {
                rejections.add(new Rejection(lineNumber, Problems.create(e)));
            } else if (!isDeparture(cause)) {
                rejections.add(new Rejection(lineNumber, "customer " + position.digest(), Problems.create(e)));
            }
        }
    }

    private static boolean isDeparture(@Nullable Throwable error) {
        return error instanceof DomicileException failure
                && (failure.getCode() == ErrorCode.WRONG_JURISDICTION
                        || failure.getCode() == ErrorCode.CUSTOMER_NOT_FOUND);
    }

    /** A listed customer is read where it was listed, and is omitted if it has left since. */
    private <T> T sendFirstRequest(InputCustomer input, String customerId, Function<DomicileClient, T> request) {
        ResidentIterator.Position position = input.listingPosition();
        return Retries.sendRequest(() -> position == null
                ? router.routeClient(customerId, request)
                : request.apply(router.getClient(position.jurisdiction())));
    }

    /** Fails with {@code too_large} unless one small page has all records. */
    private FirstPage prefetchCustomer(InputCustomer input, String customerId) {
        return convertFirstPage(readFirstPage(input, customerId, PREFETCH_OPTIONS));
    }

    private FirstPage startExport(InputCustomer input) {
        return convertFirstPage(readFirstPage(input, input.idSupplier().get(), RequestOptions.DEFAULT));
    }

    private FirstPage convertFirstPage(UnfinishedExport export) {
        if (!isAtCut(export, export.page().getVersion())) {
            return prefetchFromBackup(export.customerId(), export.jurisdiction());
        }
        return export.page().getCursor().isEmpty() ? encodeCustomer(export) : export;
    }

    private UnfinishedExport readFirstPage(InputCustomer input, String customerId, RequestOptions options) {
        return sendFirstRequest(
                input,
                customerId,
                client -> new UnfinishedExport(
                        customerId,
                        client.getJurisdiction(),
                        selection.readPage(client.asBlocking(), customerId, ByteString.EMPTY, options)));
    }

    private void finishExport(UnfinishedExport export) throws IOException {
        String customerId = export.customerId();
        try (MutationSorter sorter = new MutationSorter(spillDirectory, MutationSorter.DEFAULT_BUFFER_BYTES)) {
            long version = ExportPages.readPages(
                    export.page(),
                    cursor -> {
                        progress.reportProgress(windowRecordCount);
                        return sendRequest(
                                export,
                                client -> selection.readPage(client, customerId, cursor, RequestOptions.DEFAULT));
                    },
                    sorter);
            if (!isAtCut(export, version)) {
                writeFromBackup(customerId, export.jurisdiction());
                return;
            }
            CustomerWriter writer = createWriter(export, output);
            writer.writeCustomer(consumer -> sorter.visitRecords(record -> {
                consumer.acceptRecord(record);
                progress.reportProgress(windowRecordCount + writer.getRecordCount());
            }));
            countOutput(writer.getRecordCount(), writer.getByteCount());
        }
    }

    /** A duplicate has no home, so its lines name the client's region. */
    private CustomerWriter.Home findHome(UnfinishedExport export) {
        if (selection == Selection.DUPLICATE) {
            return new CustomerWriter.Home(
                    router.getClient(export.jurisdiction()).getRegion(), /* pinned= */ false);
        }
        return new CustomerWriter.Home(sendRequest(export, client -> client.locate(export.customerId())));
    }

    private void countOutput(long recordCount, long byteCount) {
        windowRecordCount += recordCount;
        windowByteCount += byteCount;
        progress.reportProgress(windowRecordCount);
    }

    private <T> T sendRequest(UnfinishedExport export, Function<BlockingClient, T> request) {
        return Retries.sendRequest(() -> router.routeFrom(
                export.jurisdiction(), export.customerId(), client -> request.apply(client.asBlocking())));
    }

    private boolean isAtCut(UnfinishedExport export, long version) {
        return cut == null
                || cut.hasVersion(
                        router.getClient(export.jurisdiction())
                                .computeDigest(export.customerId())
                                .low(),
                        version);
    }

    private void writeFromBackup(String customerId, String jurisdiction) throws IOException {
        BackupReader.State state = Objects.requireNonNull(cut).readBackup(jurisdiction, customerId);
        CustomerWriter writer =
                BackupExporter.writeCustomer(router.getClient(jurisdiction), customerId, state, spillDirectory, output);
        countOutput(writer.getRecordCount(), writer.getByteCount());
    }

    /** Under load many customers have changed, so the small ones are read concurrently. */
    private FirstPage prefetchFromBackup(String customerId, String jurisdiction) {
        BackupReader.State state = Objects.requireNonNull(cut).readBackup(jurisdiction, customerId);
        if (!state.summary().getLast() || state.summary().getSerializedSize() > PREFETCH_OPTIONS.maxReadBytes()) {
            return new ChangedCustomer(customerId, jurisdiction);
        }
        ByteString.Output lines = ByteString.newOutput();
        try {
            CustomerWriter writer = BackupExporter.writeCustomer(
                    router.getClient(jurisdiction), customerId, state, spillDirectory, lines);
            return new EncodedCustomer(lines.toByteString(), writer.getRecordCount());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CustomerWriter createWriter(UnfinishedExport export, OutputStream target) {
        // A duplicate has the digest of the customer at its home, but unrelated versions.
        Digest digest = selection == Selection.DUPLICATE
                ? null
                : router.getClient(export.jurisdiction()).computeDigest(export.customerId());
        return new CustomerWriter(target, export.customerId(), digest, findHome(export));
    }

    /** A single page is one step of the shard, so it is sorted and has no deletion. */
    private EncodedCustomer encodeCustomer(UnfinishedExport export) {
        ByteString.Output lines = ByteString.newOutput();
        CustomerWriter writer = createWriter(export, lines);
        try {
            List<StoredRecord> records =
                    Change.parseFrom(export.page().getMutations()).getMutationsList();
            writer.writeCustomer(consumer -> {
                for (StoredRecord record : records) {
                    consumer.acceptRecord(record);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedCustomer(lines.toByteString(), writer.getRecordCount());
    }
}
