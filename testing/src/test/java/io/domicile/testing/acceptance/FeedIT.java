package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.transfer.Retries;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.FeedEvent;
import io.domicile.client.GapPolicy;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.examples.transfer.Reconciler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The change feed through Java, HTTP and the command line. */
class FeedIT {
    private static final int ACCOUNT_COUNT = 40;
    private static final long INITIAL_BALANCE = 1_000;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @BeforeEach
    void enableFeeds() {
        Stream.of("eu-1", "us-1", "br-1")
                .forEach(region -> runFeed("enable", "--region", region).requireSuccess());
    }

    @Test
    void httpFeedHasChangesAndDepartureAndErasureCoversJournal() throws IOException {
        Curl app = new Curl(CLUSTER, "eu-1", "app");
        Curl feed = new Curl(CLUSTER, "eu-2", "feed");
        String secret = "journaled-" + UUID.randomUUID();
        AtomicReference<String> cursor = new AtomicReference<>(openFeed(feed));
        app.createCustomer("eu:http");
        app.putRecord("eu:http", "key", secret);
        app.sendRequest("DELETE", "eu:http/records/key").requireStatus(204);

        List<JsonNode> events = readEvents(feed, cursor, 3);

        assertThat(events)
                .map(event -> event.required("type").asText())
                .containsExactly("snapshot", "change", "change");
        assertThat(events.get(1).at("/mutations/0/value_base64").binaryValue())
                .asString()
                .isEqualTo(secret);
        assertThat(events.get(2).at("/mutations/0/op").asText()).isEqualTo("delete");
        assertThat(feed.sendRequest("GET", "eu:http/changes").parseBody().required("events"))
                .containsExactlyElementsOf(events.subList(1, 3));

        new Curl(CLUSTER, "eu-1", "admin").moveCustomer("eu:http", "us-1");

        JsonNode departure = readEvents(feed, cursor, 1).getFirst();
        assertThat(departure.required("digest")).isEqualTo(events.getFirst().required("digest"));
        assertThat(departure.required("destination_jurisdiction").asText()).isEqualTo("us");
        assertThat(CommandResult.runCommand(List.of(
                                "grep", "-rlFs", secret, CLUSTER.getDirectory().toString()))
                        .stdout())
                .as("files with the deleted value, in any jurisdiction")
                .isEmpty();
    }

    @Test
    void reportsWriteThatErasureHasRemovedThroughEveryInterface() throws IOException {
        Curl app = new Curl(CLUSTER, "br-1", "app");
        Curl feed = new Curl(CLUSTER, "br-1", "feed");
        String[] read = {"read", "--region=br-1", "--from=now", "--checkpoint=" + directory.resolve("feed.json")};
        app.createCustomer("br:closed");
        runFeed(read).requireSuccess();
        String cursor = openFeed(feed);
        String acceptingCursor = feed.sendRequest(
                        "POST", "/v1/feeds", "--data", "{\"from\": \"now\", \"accept_gaps\": true}")
                .parseBody()
                .at("/cursors/0")
                .asText();
        app.putRecord("br:closed", "payout", "100");
        CLUSTER.runForJson("customer", "erase", "br:closed", "--wait");

        AtomicReference<String> position = new AtomicReference<>(cursor);
        ClusterExtension.waitUntil("the read fails", () -> {
            Curl.Response page = feed.sendRequest("GET", "/v1/changes?cursor=" + position.get());
            position.set(page.status() == 200 ? page.getField("cursor") : position.get());
            return page.status() != 200
                    && page.requireStatus(412).getField("code").equals("feed_gap");
        });
        for (String start : List.of(position.get() + "&accept_gaps=true", acceptingCursor)) {
            List<JsonNode> events = readEvents(feed, new AtomicReference<>(start), 2);
            assertThat(events).map(event -> event.required("type").asText()).containsExactly("gap", "departed");
            assertThat(events.getFirst().required("cause").asText()).isEqualTo("erased");
            assertThat(events.getFirst().required("end_time").asLong())
                    .isGreaterThan(events.getFirst().required("after_time").asLong());
        }
        try (DomicileClient client = CLUSTER.openClient("br-1", "feed")) {
            assertThatThrownBy(() -> client.asBlocking().readChanges(position.get()))
                    .isInstanceOfSatisfying(
                            DomicileException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.FEED_GAP));
            assertThat(client.asBlocking()
                            .readChanges(position.get(), GapPolicy.ACCEPT)
                            .events())
                    .first()
                    .isInstanceOfSatisfying(
                            FeedEvent.Gap.class,
                            gap -> assertThat(gap.digest()).isEqualTo(client.computeDigest("br:closed")));
        }
        assertThat(runFeed(read).stderr()).contains("feed_gap", "it was erased");
        assertThat(runFeed(Stream.concat(Stream.of(read), Stream.of("--accept-gaps"))
                                .toArray(String[]::new))
                        .requireSuccess()
                        .stdout())
                .containsSubsequence("\"type\":\"gap\"", "\"type\":\"departed\"");
    }

    @Test
    void refusesInvalidCursorsAndRoles() {
        Curl feed = new Curl(CLUSTER, "eu-1", "feed");
        String cursor = openFeed(feed);
        new Curl(CLUSTER, "eu-1", "app").createCustomer("eu:roles");

        for (String invalid :
                List.of("", "*", "AAAA", cursor.substring(4), openFeed(new Curl(CLUSTER, "us-1", "feed")))) {
            assertThat(feed.sendOnce("GET", "/v1/changes?cursor=" + invalid)
                            .requireStatus(400)
                            .getField("detail"))
                    .contains("cursor");
        }
        feed.sendOnce("POST", "/v1/feeds", "--data", "{\"from\": \"now\", \"range_count\": 0}")
                .requireStatus(400);
        new Curl(CLUSTER, "eu-1", "app")
                .sendOnce("GET", "/v1/changes?cursor=" + cursor)
                .requireStatus(403);
        feed.sendRequest("GET", "?limit=1").requireStatus(200);
        feed.sendOnce("PUT", "eu:roles/records/key", "--data", "value").requireStatus(403);
        String transaction = "{\"operations\": [{\"op\": \"%s\", \"key\": \"key\"}]}";
        feed.sendRequest("POST", "eu:roles/transactions", "--data", transaction.formatted("get"))
                .requireStatus(200);
        feed.sendOnce("POST", "eu:roles/transactions", "--data", transaction.formatted("delete"))
                .requireStatus(403);
        try (DomicileClient app = CLUSTER.openClient("eu-1");
                DomicileClient reader = CLUSTER.openClient("eu-1", "feed")) {
            assertThatThrownBy(() -> app.asBlocking().readChanges(cursor))
                    .hasMessageContaining("needs role admin or feed");
            assertThatThrownBy(() -> reader.asBlocking().put("eu:roles", "key", Contents.EMPTY))
                    .hasMessageContaining("needs role app");
        }
        runFeed("disable", "--region=eu-1").requireSuccess();
        assertThat(feed.sendRequest("GET", "/v1/changes?cursor=" + cursor)
                        .requireStatus(412)
                        .getField("detail"))
                .contains("feed enable");
    }

    @Test
    void commandResumesFromCheckpoint() {
        Curl app = new Curl(CLUSTER, "us-1", "app");
        String[] read = {
            "read",
            "--region=us-1",
            "--checkpoint",
            directory.resolve("checkpoint").toString()
        };
        app.createCustomer("us:command");
        app.putRecord("us:command", "first-key", "1");
        assertThat(runFeed(read).requireSuccess().stdout())
                .contains("\"type\":\"snapshot\",\"customer\":\"us:command\"", "first-key");
        app.putRecord("us:command", "second-key", "2");

        String output = runFeed(read).requireSuccess().stdout();

        assertThat(output).hasLineCount(1).contains("\"type\":\"change\"", "second-key");
        assertThat(runFeed(read).requireSuccess().stdout()).isEmpty();
        assertThat(CLUSTER.runCommand("customer", "changes", "us:command")
                        .requireSuccess()
                        .stdout())
                .hasLineCount(2)
                .endsWith(output);
    }

    @Test
    void balancesAddUpAtEveryCutUnderLoadAndRegionLoss() {
        try (DomicileClient app = CLUSTER.openClient("br-2");
                DomicileClient reader = CLUSTER.openClient("br-1", "feed");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            long expectedTotal =
                    new Reconciler(reader.asBlocking()).readNextCut().totalBalance() + ACCOUNT_COUNT * INITIAL_BALANCE;
            for (int index = 0; index < ACCOUNT_COUNT; index++) {
                app.asBlocking().createCustomer("br:cut-" + index, "br-" + (1 + index % 3));
                app.asBlocking().transact("br:cut-" + index, List.of(Operation.add("balance", INITIAL_BALANCE)));
            }
            AtomicLong paymentCount = new AtomicLong();
            AtomicBoolean isStopped = new AtomicBoolean();
            IntStream.range(0, 8)
                    .forEach(seed -> executor.execute(() -> {
                        for (SplittableRandom random = new SplittableRandom(seed); !isStopped.get(); ) {
                            paymentCount.addAndGet(tryPayment(app, random) ? 1 : 0);
                        }
                    }));
            try {
                Reconciler reconciler = new Reconciler(reader.asBlocking());
                for (int cutIndex = 0; cutIndex < 100; cutIndex++) {
                    if (cutIndex == 50) {
                        CLUSTER.runLocal("kill", "br-1");
                    }
                    Reconciler.Cut cut = Retries.sendRequest(reconciler::readNextCut);
                    // Only the first snapshots are incomplete for a while.
                    if (cut.inexactCount() == 0 || cutIndex >= 25) {
                        assertThat(cut.totalBalance()).as("%s", cut).isEqualTo(expectedTotal);
                    }
                }
            } finally {
                isStopped.set(true);
            }
            assertThat(paymentCount).hasValueGreaterThan(100);
        }
    }

    private static boolean tryPayment(DomicileClient client, SplittableRandom random) {
        int payer = random.nextInt(ACCOUNT_COUNT);
        int payee = (payer + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        long amount = random.nextLong(1, 100);
        return client.transactAcross(List.of(
                        Part.of("br:cut-" + payer, Operation.add("balance", -amount, 0)),
                        Part.of("br:cut-" + payee, Operation.add("balance", amount))))
                .handle((_, error) -> error == null)
                .join();
    }

    /** The latency limits may fail on a busy machine, so only the checks of answers count. */
    @Test
    void hasEveryAcknowledgedChangeThroughMovesAndRegionLoss() throws IOException {
        CommandResult result = CLUSTER.runCommand(
                "bench", "--feed", "--customers=1000", "--rate=600", "--duration=20", "--output=json");
        JsonNode report = ClusterExtension.MAPPER.readTree(result.stdout());

        assertThat(report.path("violation_count").asInt(-1)).as("%s", result).isZero();
        // The payments of moving customers, whose number grows with the cores, add to those of the rate.
        assertThat(report.required("notes").toString()).containsPattern("The feeds had [0-9]{4,} changes");
    }

    private static CommandResult runFeed(String... arguments) {
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("feed"), Stream.of(arguments)).toArray(String[]::new));
    }

    private static String openFeed(Curl curl) {
        return curl.sendRequest("POST", "/v1/feeds", "--data", "{\"from\": \"now\"}")
                .requireStatus(200)
                .parseBody()
                .at("/cursors/0")
                .asText();
    }

    private static List<JsonNode> readEvents(Curl curl, AtomicReference<String> cursor, int minCount) {
        List<JsonNode> events = new ArrayList<>();
        ClusterExtension.waitUntil("the feed has " + minCount + " events", () -> {
            Curl.Response page = curl.sendRequest("GET", "/v1/changes?cursor=" + cursor.get())
                    .requireStatus(200);
            page.parseBody().required("events").forEach(events::add);
            cursor.set(page.getField("cursor"));
            return events.size() >= minCount;
        });
        return events;
    }
}
