package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.client.Placement;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import io.domicile.server.json.StrictJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.zip.CheckedOutputStream;

/** Writes customers' records as {@link RecordLine}s, in the order of the customer ids and then of the keys. */
final class Exporter {
    // The first pages of the customers of several windows are fetched concurrently, and held in memory.
    private static final int WINDOW_CUSTOMERS = 128;
    private static final int MAX_PENDING_WINDOWS = 4;
    private static final RequestOptions PREFETCH_OPTIONS = RequestOptions.DEFAULT.withMaxReadBytes(32 << 10);

    /** A first page above the prefetch's limit is fetched at most this many customers ahead of the output. */
    private static final int MAX_LARGE_PAGES = 4;

    private static final ScanQuery FIRST_QUERY = ScanQuery.ofPrefix("").withLimit(Limits.MAX_SCAN_RECORDS);

    /** The read limit counts only values, so the keys are bounded by their number. */
    private static final ScanQuery PREFETCH_QUERY = FIRST_QUERY.withLimit(128);

    private final Router router;
    private final Executor executor;
    private final CheckedOutputStream output;
    private final TransferProgress progress;
    private final boolean includesGaps;
    private long windowRecordCount;
    private long windowByteCount;

    /** A page as output lines, with what the request for the next page needs. */
    private record EncodedPage(
            String customerId,
            String home,
            String jurisdiction,
            ByteString lines,
            int recordCount,
            Optional<ScanQuery> nextQuery) {}

    private record PendingCustomer(LineReader.Line line, CompletableFuture<EncodedPage> firstPage) {}

    /** The customers between two checkpoints, and the input position after them. */
    private record Window(List<PendingCustomer> customers, long lineCount, long inputChecksum) {}

    /** A flush of {@code output} must make it as durable as the checkpoint. */
    Exporter(
            Router router,
            Executor executor,
            CheckedOutputStream output,
            TransferProgress progress,
            boolean includesGaps) {
        this.router = router;
        this.executor = executor;
        this.output = output;
        this.progress = progress;
        this.includesGaps = includesGaps;
    }

    /** Exports the customer of each remaining line of {@code customerIds}, and flushes the output. */
    void exportCustomers(LineReader customerIds) throws IOException {
        Queue<Window> pendingWindows = new ArrayDeque<>();
        for (Window window = startWindow(customerIds);
                !window.customers().isEmpty();
                window = startWindow(customerIds)) {
            pendingWindows.add(window);
            if (pendingWindows.size() == MAX_PENDING_WINDOWS) {
                finishWindow(pendingWindows.remove());
            }
        }
        while (!pendingWindows.isEmpty()) {
            finishWindow(pendingWindows.remove());
        }
    }

    private Window startWindow(LineReader customerIds) throws IOException {
        List<PendingCustomer> customers = new ArrayList<>();
        while (customers.size() < WINDOW_CUSTOMERS) {
            LineReader.Line line = customerIds.readLine();
            if (line == null) {
                break;
            }
            if (line.bytes() != null) {
                // In the order of the lines, which the concurrent requests do not keep.
                router.selectJurisdiction(
                        Router.getIssuer(new String(line.bytes(), StandardCharsets.UTF_8).replace("\"", "")));
            }
            customers.add(new PendingCustomer(
                    line, CompletableFuture.supplyAsync(() -> fetchFirstPage(line, /* isPrefetch= */ true), executor)));
        }
        return new Window(customers, customerIds.getLineCount(), customerIds.getChecksum());
    }

    private void finishWindow(Window window) throws IOException {
        List<Rejection> rejections = new ArrayList<>();
        windowRecordCount = 0;
        windowByteCount = 0;
        Queue<PendingCustomer> nextCustomers = new ArrayDeque<>();
        for (PendingCustomer customer : window.customers()) {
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
                window.lineCount(),
                window.inputChecksum(),
                windowRecordCount,
                rejections,
                windowByteCount,
                output.getChecksum().getValue());
    }

    private PendingCustomer refetchLargePage(PendingCustomer customer) {
        return new PendingCustomer(
                customer.line(),
                customer.firstPage()
                        .exceptionallyCompose(error -> error.getCause() instanceof DomicileException cause
                                        && cause.getCode() == ErrorCode.TOO_LARGE
                                ? CompletableFuture.supplyAsync(
                                        () -> fetchFirstPage(customer.line(), /* isPrefetch= */ false), executor)
                                : CompletableFuture.failedFuture(error)));
    }

    private void finishCustomer(PendingCustomer customer, List<Rejection> rejections) throws IOException {
        EncodedPage firstPage;
        try {
            firstPage = customer.firstPage().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof DomicileException cause && cause.isRetryable()) {
                throw progress.createInterruption(cause);
            }
            rejections.add(new Rejection(customer.line().number(), Problems.create(e)));
            return;
        }
        writeCustomer(firstPage);
    }

    private void writeCustomer(EncodedPage firstPage) throws IOException {
        EncodedPage page = firstPage;
        while (true) {
            page.lines().writeTo(output);
            windowByteCount += page.lines().size();
            windowRecordCount += page.recordCount();
            progress.reportProgress(windowRecordCount);
            if (page.nextQuery().isEmpty()) {
                return;
            }
            page = fetchNextPage(page, page.nextQuery().get());
        }
    }

    private EncodedPage fetchFirstPage(LineReader.Line line, boolean isPrefetch) {
        byte[] bytes = line.bytes();
        if (bytes == null) {
            throw new CommandException(CommandException.TOO_LARGE, "the line is too long for a customer id");
        }
        CommandException.requireArgument(ByteString.copyFrom(bytes).isValidUtf8(), LineReader.ENCODING_ADVICE);
        // No id starts with a quote, since it starts with its issuer.
        String customerId =
                bytes[0] == '"' ? StrictJson.parse(bytes, String.class) : new String(bytes, StandardCharsets.UTF_8);
        return Retries.sendRequest(() -> router.route(customerId, client -> {
            ScanPage page = isPrefetch
                    ? scanPage(client, customerId, PREFETCH_QUERY, PREFETCH_OPTIONS)
                    : scanPage(client, customerId, FIRST_QUERY, RequestOptions.DEFAULT);
            if (isPrefetch && page.nextQuery().isPresent()) {
                throw new DomicileException(ErrorCode.TOO_LARGE, "the first page has more records than a prefetch");
            }
            Placement placement = client.locate(customerId);
            return encodePage(customerId, placement.home(), placement.pinned(), page);
        }));
    }

    private EncodedPage fetchNextPage(EncodedPage previous, ScanQuery query) {
        String customerId = previous.customerId();
        try {
            ScanPage page = Retries.sendRequest(() -> router.routeFrom(
                    previous.jurisdiction(),
                    customerId,
                    client -> scanPage(client.asBlocking(), customerId, query, RequestOptions.DEFAULT)));
            return encodePage(customerId, previous.home(), false, page);
        } catch (DomicileException e) {
            // A part of the customer is written, so the line cannot simply be skipped.
            throw progress.createInterruption(e);
        }
    }

    private ScanPage scanPage(BlockingClient client, String customerId, ScanQuery query, RequestOptions options) {
        return includesGaps
                ? OperatorCalls.scanDespiteGap(client, customerId, query, options)
                : client.scan(customerId, query, options);
    }

    private static EncodedPage encodePage(String customerId, String home, boolean pinned, ScanPage page) {
        List<RecordLine> lines = new ArrayList<>();
        if (pinned || page.records().isEmpty()) {
            lines.add(new RecordLine(customerId, home, null, null, null, null, pinned ? true : null));
        }
        page.records().forEach(entry -> lines.add(createLine(customerId, home, entry)));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (RecordLine line : lines) {
            bytes.writeBytes(StrictJson.encode(line));
            bytes.write('\n');
        }
        return new EncodedPage(
                customerId,
                home,
                page.jurisdiction(),
                ByteString.copyFrom(bytes.toByteArray()),
                page.records().size(),
                page.nextQuery());
    }

    private static RecordLine createLine(String customerId, String home, ScanPage.Entry entry) {
        ByteString value = entry.value().toByteString();
        boolean isText = value.isValidUtf8();
        return new RecordLine(
                customerId,
                home,
                entry.key().decodeUtf8(),
                isText ? value.toStringUtf8() : null,
                isText ? null : Base64.getEncoder().encodeToString(value.toByteArray()),
                entry.version(),
                null);
    }
}
