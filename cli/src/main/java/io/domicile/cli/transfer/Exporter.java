package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.client.DomicileException;
import io.domicile.client.Placement;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Writes customers' records as {@link RecordLine}s, in the order of the customer ids and then of the keys. */
final class Exporter {
    /** The first pages of this many customers are fetched concurrently, which also bounds the memory. */
    private static final int WINDOW_CUSTOMERS = 128;

    private static final ScanQuery FIRST_QUERY = ScanQuery.ofPrefix("").withLimit(Limits.MAX_SCAN_RECORDS);

    private final Router router;
    private final Executor executor;
    private final OutputStream output;
    private final TransferProgress progress;
    private long windowRecordCount;
    private long windowByteCount;

    private record FirstPage(String customerId, Placement placement, ScanPage page) {}

    private record PendingCustomer(long lineNumber, CompletableFuture<FirstPage> firstPage) {}

    /** A flush of {@code output} must make it as durable as the checkpoint. */
    Exporter(Router router, Executor executor, OutputStream output, TransferProgress progress) {
        this.router = router;
        this.executor = executor;
        this.output = output;
        this.progress = progress;
    }

    /** Exports the customer of each remaining line of {@code customerIds}. */
    void exportCustomers(LineReader customerIds) throws IOException {
        for (List<PendingCustomer> window = startWindow(customerIds);
                !window.isEmpty();
                window = startWindow(customerIds)) {
            List<Rejection> rejections = new ArrayList<>();
            windowRecordCount = 0;
            windowByteCount = 0;
            for (PendingCustomer customer : window) {
                FirstPage firstPage;
                try {
                    firstPage = customer.firstPage().join();
                } catch (CompletionException e) {
                    if (e.getCause() instanceof DomicileException cause && cause.isRetryable()) {
                        throw progress.createInterruption(cause);
                    }
                    rejections.add(new Rejection(customer.lineNumber(), Problems.create(e)));
                    continue;
                }
                writeCustomer(firstPage);
            }
            output.flush();
            progress.finishLines(
                    customerIds.getLineCount(),
                    customerIds.getChecksum(),
                    windowRecordCount,
                    rejections,
                    windowByteCount);
        }
    }

    private List<PendingCustomer> startWindow(LineReader customerIds) throws IOException {
        List<PendingCustomer> window = new ArrayList<>();
        while (window.size() < WINDOW_CUSTOMERS) {
            LineReader.Line line = customerIds.readLine();
            if (line == null) {
                break;
            }
            window.add(new PendingCustomer(
                    line.number(), CompletableFuture.supplyAsync(() -> fetchFirstPage(line), executor)));
        }
        return window;
    }

    private FirstPage fetchFirstPage(LineReader.Line line) {
        byte[] bytes = line.bytes();
        if (bytes == null) {
            throw new CommandException(CommandException.TOO_LARGE, "the line is too long for a customer id");
        }
        String customerId = new String(bytes, StandardCharsets.UTF_8);
        return router.route(customerId, client -> {
            ScanPage page = client.scan(customerId, FIRST_QUERY);
            return new FirstPage(customerId, client.locate(customerId), page);
        });
    }

    private void writeCustomer(FirstPage first) throws IOException {
        String customerId = first.customerId();
        String home = first.placement().home();
        ScanPage page = first.page();
        if (page.records().isEmpty()) {
            writeLine(new RecordLine(customerId, home, null, null, null, null));
        }
        while (true) {
            for (ScanPage.Entry entry : page.records()) {
                writeLine(createLine(customerId, home, entry));
            }
            windowRecordCount += page.records().size();
            progress.reportProgress(windowRecordCount);
            ScanQuery query = page.nextQuery().orElse(null);
            if (query == null) {
                return;
            }
            try {
                page = router.routeFrom(
                        page.jurisdiction(),
                        customerId,
                        client -> client.asBlocking().scan(customerId, query));
            } catch (DomicileException e) {
                // A part of the customer is written, so the line cannot simply be skipped.
                throw progress.createInterruption(e);
            }
        }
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
                entry.version());
    }

    private void writeLine(RecordLine line) throws IOException {
        byte[] bytes = StrictJson.encode(line);
        output.write(bytes);
        output.write('\n');
        windowByteCount += bytes.length + 1;
    }
}
