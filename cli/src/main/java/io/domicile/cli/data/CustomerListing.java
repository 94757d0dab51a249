package io.domicile.cli.data;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.transfer.CustomerIdFile;
import io.domicile.cli.transfer.Retries;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ListSlice;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.server.json.CustomerPageJson;
import io.domicile.server.json.StrictJson;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the output of {@code customer list}. It prints page by page, so the list need not fit into memory. */
final class CustomerListing {
    private static final String JSON_START = "{\"customers\":[";

    @Option(
            names = "--quarantined",
            description = "List the customers who wait for an operator, each with its digest and all reasons.")
    private boolean quarantinedOnly;

    @Option(names = "--slice", paramLabel = "I/N", description = "List one of N disjoint parts. I is from 0 to N-1.")
    private @Nullable String slice;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N customers, and print a cursor.")
    private @Nullable Long limit;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier listing.")
    private @Nullable String cursor;

    @Mixin
    private ConnectionOptions connection;

    private boolean hasOutput;

    void printCustomers(Console console) {
        CommandException.requireArgument(limit == null || limit > 0, "--limit must be at least 1, not " + limit);
        CustomerQuery query = CustomerQuery.DEFAULT
                .withSlice(slice == null ? ListSlice.ALL : ListSlice.parse(slice))
                .withQuarantinedOnly(quarantinedOnly)
                .withCursor(cursor == null ? "" : cursor);
        String nextCursor = null;
        try (Router router = connection.connectForContents(Role.FEED, UnaryOperator.identity())) {
            List<String> jurisdictions = router.listJurisdictionsForContents();
            CommandException.requireArgument(
                    jurisdictions.size() == 1 || (limit == null && cursor == null),
                    "--limit and --cursor need --region, since a cursor belongs to one jurisdiction");
            for (String jurisdiction : jurisdictions) {
                nextCursor = printPages(console, router.getClient(jurisdiction), query);
            }
        }
        if (console.isJson()) {
            console.getOutput()
                    .printf(
                            "%s],\"cursor\":%s}%n",
                            hasOutput ? "" : JSON_START, nextCursor == null ? "null" : '"' + nextCursor + '"');
        } else if (nextCursor != null && !console.getOutput().checkError()) {
            console.printProgress("More customers may follow. Continue with: --cursor " + nextCursor);
        }
    }

    /** Returns the cursor after the last printed page, or null at the end of the listing. */
    private @Nullable String printPages(Console console, DomicileClient client, CustomerQuery firstQuery) {
        long remainingCount = limit == null ? Long.MAX_VALUE : limit;
        CustomerQuery query = firstQuery;
        CompletableFuture<Void> output = CompletableFuture.completedFuture(null);
        try {
            while (query != null && remainingCount > 0) {
                CustomerPage page =
                        readPage(client, query.withLimit((int) Math.min(remainingCount, Limits.MAX_LISTED_CUSTOMERS)));
                output.join();
                if (console.getOutput().checkError()) {
                    break;
                }
                // The next page is read meanwhile.
                output = CompletableFuture.runAsync(() -> printPage(console, page));
                remainingCount -= page.customers().size();
                query = page.nextQuery().orElse(null);
            }
        } finally {
            output.join();
        }
        return query == null ? null : query.cursor();
    }

    private void printPage(Console console, CustomerPage page) {
        if (page.customers().isEmpty()) {
            return;
        }
        if (console.isJson()) {
            byte[] array = StrictJson.encode(CustomerPageJson.of(page).customers());
            console.getOutput().print(hasOutput ? "," : JSON_START);
            // Without its brackets, the page continues the document's array.
            console.getOutput().write(array, 1, array.length - 2);
        } else {
            String text = page.customers().stream().map(this::formatLine).collect(Collectors.joining("\n", "", "\n"));
            console.getOutput().writeBytes(text.getBytes(StandardCharsets.UTF_8));
        }
        hasOutput = true;
    }

    private static CustomerPage readPage(DomicileClient client, CustomerQuery query) {
        try {
            return Retries.sendRequest(() -> client.asBlocking().listCustomers(query));
        } catch (DomicileException e) {
            if (!e.isRetryable() || query.cursor().isEmpty()) {
                throw e;
            }
            throw new CommandException(
                    e.getCode().getCodeName(),
                    "%s; the list is incomplete, so continue in %s with --cursor %s"
                            .formatted(e.getDetail(), client.getJurisdiction(), query.cursor()),
                    e);
        }
    }

    /** A plain listing is valid input of {@code export --customers-from}. The digest stands for an unreadable id. */
    private String formatLine(CustomerPage.Entry entry) {
        String name = entry.id().map(CustomerIdFile::formatId).orElseGet(entry.digest()::toString);
        return quarantinedOnly
                ? String.join(
                        "\t",
                        name,
                        entry.digest().toString(),
                        entry.home(),
                        String.join(",", entry.quarantineReasons()))
                : name;
    }
}
