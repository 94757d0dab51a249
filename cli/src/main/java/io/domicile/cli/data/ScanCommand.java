package io.domicile.cli.data;

import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.client.Contents;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.server.json.ScanCursors;
import io.domicile.server.json.ScanPageJson;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code scan} command. */
@Command(name = "scan", description = "List one page of a customer's records in key order. 'export' writes all.")
public final class ScanCommand implements Callable<Integer> {
    private static final int MAX_SHOWN_VALUE_BYTES = 200;

    private final Console console;

    @Mixin
    private RecordRequestOptions customer;

    @Option(names = "--prefix", paramLabel = "PREFIX", defaultValue = "", description = "Only keys with this prefix.")
    private String prefix;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "" + ScanQuery.DEFAULT_LIMIT,
            description = "At most this many records, up to 10,000. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Option(names = "--reverse", description = "Descending order.")
    private boolean reverse;

    @Option(names = "--keys-only", description = "Omit the values.")
    private boolean keysOnly;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue after an earlier page.")
    private @Nullable String cursor;

    @Mixin
    private ConsistencyOption consistency;

    public ScanCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        ScanQuery firstPage =
                ScanQuery.ofPrefix(prefix).withLimit(limit).withReverse(reverse).withKeysOnly(keysOnly);
        ScanQuery query = cursor == null ? firstPage : ScanCursors.applyCursor(firstPage, cursor);
        ScanPage page = customer.sendRequest(
                client -> client.scan(customer.id, query, consistency.applyTo(RequestOptions.DEFAULT)));
        ScanPageJson json = ScanPageJson.of(page, keysOnly);
        console.printResult(json, () -> formatPage(page));
        if (json.cursor() != null && !console.isJson()) {
            console.printProgress("More records follow. Continue with: --cursor " + json.cursor());
        }
        return ExitCode.OK;
    }

    /** Returns a short text value itself, and otherwise its size. */
    static String formatValue(Contents value) {
        return value.size() <= MAX_SHOWN_VALUE_BYTES && value.toByteString().isValidUtf8()
                ? value.decodeUtf8()
                : value.toString();
    }

    private Table formatPage(ScanPage page) {
        Table table = new Table("KEY", "VERSION", keysOnly ? "" : "VALUE");
        for (ScanPage.Entry entry : page.records()) {
            table.addRow(entry.key().decodeUtf8(), entry.version(), formatValue(entry.value()));
        }
        return table;
    }
}
