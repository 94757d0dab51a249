package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import io.domicile.cli.Main;
import io.domicile.cli.console.Console;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ListSlice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Listings through the Java client, HTTP and the command line. */
class ListingIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private DomicileClient admin;

    @BeforeEach
    void openClient() {
        admin = CLUSTER.openClient("br-1", "admin");
    }

    @AfterEach
    void closeClient() {
        admin.close();
    }

    @Test
    void interfacesAndSlicesAgree() throws IOException {
        List<String> createdIds = createCustomers("br:agree-\u00e9\t", 300);
        long version = admin.asBlocking()
                .put(createdIds.getFirst(), "key", Contents.ofUtf8("value"))
                .version();

        List<CustomerPage.Entry> entries = listEntries(CustomerQuery.DEFAULT.withLimit(70));
        List<String> expectedIds = getIds(entries);

        assertThat(expectedIds).doesNotHaveDuplicates().containsAll(createdIds);
        assertThat(entries).map(CustomerPage.Entry::digest).isSorted();
        assertThat(IntStream.range(0, 7)
                        .boxed()
                        .flatMap(index -> listOverHttp("limit=30&slice=" + index + "/7").stream()))
                .isEqualTo(expectedIds);
        JsonNode document = ClusterExtension.MAPPER.readTree(
                runList("--output=json").requireSuccess().stdout());
        assertThat(document.findValuesAsText("id")).isEqualTo(expectedIds);
        assertThat(document.required("customers")
                        .get(expectedIds.indexOf(createdIds.getFirst()))
                        .toString())
                .endsWith("\"version\":" + version + ",\"home\":\"br-1\"}");
        CommandResult firstPart = runList("--limit=100").requireSuccess();
        String cursor = firstPart.stderr().strip().replaceAll(".* ", "");
        assertThat((firstPart.stdout()
                                + runList("--cursor=" + cursor).requireSuccess().stdout())
                        .lines())
                .doesNotHaveDuplicates()
                .hasSameSizeAs(expectedIds)
                .contains("\"br:agree-\u00e9\\t0\"");
    }

    @Test
    void listsEachResidentOnceThroughChangesOfPlacementAndRegionLoss() {
        List<String> createdIds = createCustomers("br:change-", 200);
        BlockingClient client = admin.asBlocking();
        List<String> expectedIds = new ArrayList<>(getIds(listEntries(CustomerQuery.DEFAULT)));
        List<String> lastIds =
                expectedIds.stream().filter(createdIds::contains).toList().reversed();
        CustomerPage firstPage = client.listCustomers(CustomerQuery.DEFAULT.withLimit(50));

        client.eraseCustomer(lastIds.get(0));
        new Curl(CLUSTER, "br-1", "admin").moveCustomer(lastIds.get(1), "us-1");
        lastIds.stream().skip(2).map(id -> admin.rehome(id, "br-3")).toList().forEach(CompletableFuture::join);
        CLUSTER.runLocal("kill", "br-1");
        List<CustomerPage.Entry> entries = new ArrayList<>(firstPage.customers());
        entries.addAll(listEntries(firstPage.nextQuery().orElseThrow()));

        expectedIds.removeAll(lastIds.subList(0, 2));
        assertThat(getIds(entries)).isEqualTo(expectedIds);
        assertThat(entries.get(expectedIds.indexOf(lastIds.get(2))).home()).isEqualTo("br-3");
        assertThat(CLUSTER.runCommand("customer", "list", "--region=us-2")
                        .requireSuccess()
                        .stdout()
                        .lines()
                        .filter(createdIds::contains))
                .containsExactly(lastIds.get(1));
    }

    @Test
    void exportOfAllResidentsResumesAfterKill(@TempDir Path directory) throws Exception {
        List<String> createdIds = createCustomers("br:export-", 3_000);
        Curl europe = new Curl(CLUSTER, "eu-1", "admin");
        europe.createCustomer("eu:export-arrived");
        europe.moveCustomer("eu:export-arrived", "br-1");
        List<String> expectedIds = new ArrayList<>(getIds(listEntries(CustomerQuery.DEFAULT)));
        List<String> orderedIds =
                expectedIds.stream().filter(Set.copyOf(createdIds)::contains).toList();
        Path file = directory.resolve("all.jsonl");
        Path checkpoint = directory.resolve("checkpoint");
        String[] arguments = {"export", "--all", "--region=br-2", "--file=" + file, "--checkpoint=" + checkpoint};
        List<String> command = new ArrayList<>(List.of(System.getProperty("domicile.home") + "/bin/domicile"));
        command.addAll(List.of(arguments));
        command.add("--dir=" + CLUSTER.getDirectory());
        ProcessBuilder builder = new ProcessBuilder(command);
        // The interpreter needs many seconds for the remaining customers.
        builder.environment().put("DOMICILE_JAVA_OPTIONS", "-Xint");
        Process process = builder.start();
        try {
            ClusterExtension.waitUntil(
                    "a checkpoint",
                    () -> Files.exists(checkpoint)
                            && contentOf(checkpoint.toFile()).contains("digest"));
        } finally {
            process.destroyForcibly().waitFor();
        }
        int exportedCount = ClusterExtension.MAPPER
                .readTree(checkpoint.toFile())
                .required("line_count")
                .asInt();

        for (String erasedId : List.of(orderedIds.getFirst(), orderedIds.getLast())) {
            admin.asBlocking().eraseCustomer(erasedId);
            expectedIds.subList(exportedCount, expectedIds.size()).remove(erasedId);
        }
        assertThat(CLUSTER.runCommand("export", "--all", "--region=eu-1", arguments[3], arguments[4])
                        .stderr())
                .contains("export of [br]");
        assertThat(CLUSTER.runCommand("export", "br:1", arguments[3], arguments[4])
                        .stderr())
                .contains("another cluster or input");
        assertThat(CLUSTER.runCommand(arguments).stderr()).contains("resume with --separate-states");
        assertThat(CLUSTER.runCommand(
                                "export", "--all", "--region=br-2", arguments[3], arguments[4], "--separate-states")
                        .requireSuccess()
                        .stderr())
                .contains("resuming after customer " + exportedCount);

        try (MappingIterator<JsonNode> lines =
                ClusterExtension.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
            List<JsonNode> records = lines.readAll();
            assertThat(Set.copyOf(records)).hasSameSizeAs(records);
            assertThat(records.stream()
                            .map(line -> line.required("customer").asText())
                            .distinct())
                    .isEqualTo(expectedIds);
        }
    }

    @Test
    void exportOfAllResidentsOmitsCustomerWhoIsErasedAfterItsListing() {
        Set<String> createdIds = Set.copyOf(createCustomers("br:omit-", 1_000));
        String erasedId = getIds(listEntries(CustomerQuery.DEFAULT)).stream()
                .filter(createdIds::contains)
                .toList()
                .getLast();
        ByteArrayOutputStream output = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                if (size() == 0) {
                    admin.asBlocking().eraseCustomer(erasedId);
                }
                super.write(bytes, offset, length);
            }
        };
        Console console = new Console(InputStream.nullInputStream(), new PrintStream(output, true, UTF_8), System.err);

        assertThat(Main.runCommand(console, "export", "--all", "--region=br-1", "--dir=" + CLUSTER.getDirectory()))
                .isZero();

        assertThat(output.toString(UTF_8).lines().filter(line -> line.contains("br:omit-")))
                .hasSize(999)
                .noneMatch(line -> line.contains(erasedId + "\""));
    }

    @Test
    void needsAdminRole() {
        try (DomicileClient application = CLUSTER.openClient("br-1")) {
            assertThat(application
                            .listCustomers(CustomerQuery.DEFAULT)
                            .handle((_, error) -> error)
                            .join())
                    .isInstanceOf(DomicileException.class)
                    .hasMessageContaining("needs role admin");
        }
        new Curl(CLUSTER, "br-1", "app").sendOnce("GET", "?limit=1").requireStatus(403);
    }

    @ParameterizedTest
    @CsvSource({
        "limit, 0",
        "limit, 10001",
        "limit, -1",
        "limit, 99999999999",
        "slice, 4/4",
        "slice, 0/0",
        "slice, 1",
        "slice, 0/1000001",
        "cursor, br:1",
        "cursor, AAAA"
    })
    void namesMalformedParameter(String name, String value) {
        assertThat(new Curl(CLUSTER, "br-1", "admin")
                        .sendOnce("GET", "?" + name + "=" + value)
                        .requireStatus(400)
                        .getField("detail"))
                .startsWith(name);
    }

    @Test
    void refusesCursorOfAnotherListing() {
        createCustomers("br:cursor-", 50);
        CustomerQuery query = admin.asBlocking()
                .listCustomers(CustomerQuery.DEFAULT.withLimit(1).withSlice(new ListSlice(0, 2)))
                .nextQuery()
                .orElseThrow();

        assertThat(listEntries(query.withSlice(ListSlice.ALL).withLimit(1_000)))
                .isNotEmpty()
                .allMatch(entry -> entry.digest().high() >= 0);
        assertThatThrownBy(() -> listEntries(query.withSlice(new ListSlice(1, 2))))
                .hasMessageContaining("slice 0/2");
        assertThatThrownBy(() -> listEntries(query.withQuarantinedOnly(true)))
                .hasMessageContaining("quarantined false");
        assertThat(new Curl(CLUSTER, "eu-1", "admin")
                        .sendOnce("GET", "?cursor=" + query.cursor())
                        .requireStatus(400)
                        .getField("detail"))
                .contains("jurisdiction eu");
    }

    private List<String> createCustomers(String prefix, int customerCount) {
        List<String> ids = IntStream.range(0, customerCount)
                .mapToObj(index -> prefix + index)
                .toList();
        IntStream.range(0, customerCount)
                .mapToObj(index -> admin.createCustomer(ids.get(index), "br-" + (1 + index % 3)))
                .toList()
                .forEach(CompletableFuture::join);
        return ids;
    }

    private List<CustomerPage.Entry> listEntries(CustomerQuery firstQuery) {
        List<CustomerPage.Entry> entries = new ArrayList<>();
        for (CustomerQuery query = firstQuery; query != null; ) {
            CustomerPage page = admin.asBlocking().listCustomers(query);
            assertThat(page.customers()).hasSizeLessThanOrEqualTo(query.limit());
            entries.addAll(page.customers());
            query = page.nextQuery().orElse(null);
        }
        return entries;
    }

    private static List<String> listOverHttp(String parameters) {
        List<String> ids = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = new Curl(CLUSTER, "br-2", "admin")
                    .sendRequest("GET", "?" + parameters + "&cursor=" + cursor)
                    .requireStatus(200)
                    .parseBody();
            ids.addAll(page.findValuesAsText("id"));
            cursor = page.required("cursor").textValue();
        }
        return ids;
    }

    private static CommandResult runList(String option) {
        return CLUSTER.runCommand("customer", "list", "--region=br-3", option);
    }

    private static List<String> getIds(List<CustomerPage.Entry> entries) {
        return entries.stream().map(entry -> entry.id().orElseThrow()).toList();
    }
}
