package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.domicile.server.console.ConsoleSite;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks what the console's page shows for scripted answers. */
@Timeout(240)
class ConsolePageIT {
    private static final String FIRST_MOVE_ID = "a".repeat(32) + "-1";
    private static final String SECOND_MOVE_ID = "b".repeat(32) + "-1";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** By file name. Any other JSON file is unavailable. */
    private final Map<String, Supplier<String>> responses = new ConcurrentHashMap<>();

    private HttpServer server;
    private Browser browser;

    @BeforeAll
    static void requireBrowser() {
        assumeThat(Browser.DRIVER).isExecutable();
    }

    @BeforeEach
    void openPage() throws IOException {
        responses.put("settings.json", () -> "{\"jurisdictions\": [\"eu\"], \"latency_bounds_seconds\": []}");
        setSample("eu-1-0", formatMove(FIRST_MOVE_ID, "done"));
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::sendResponse);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        browser = new Browser();
        browser.openPage("http://127.0.0.1:" + server.getAddress().getPort() + "/index.html");
        waitForText(".finished", FIRST_MOVE_ID);
    }

    @AfterEach
    void closePage() {
        browser.close();
        server.stop(0);
    }

    @Test
    void refreshesAFoundMoveAndDimsItWithoutAnAnswer() {
        setMove(FIRST_MOVE_ID, () -> formatMove(FIRST_MOVE_ID, "copying"));
        searchMove(FIRST_MOVE_ID);
        waitForText("#lookup:not(.stale)", "copying");

        setMove(FIRST_MOVE_ID, () -> null);
        waitForText("#lookup.stale", "copying");

        setMove(FIRST_MOVE_ID, () -> formatMove(FIRST_MOVE_ID, "done"));
        waitForText("#lookup:not(.stale)", "done");
    }

    @Test
    void ignoresTheLateAnswerToAnEarlierSearch() throws InterruptedException {
        CompletableFuture<String> lateAnswer = new CompletableFuture<>();
        setMove(FIRST_MOVE_ID, lateAnswer::join);
        setMove(SECOND_MOVE_ID, () -> formatMove(SECOND_MOVE_ID, "done"));
        searchMove(FIRST_MOVE_ID);
        searchMove(SECOND_MOVE_ID);
        waitForText("#lookup", SECOND_MOVE_ID);

        lateAnswer.complete(formatMove(FIRST_MOVE_ID, "done"));
        Thread.sleep(1_000);

        assertThat(browser.readText("#lookup")).contains(SECOND_MOVE_ID);
    }

    @Test
    void listsAnOutageOfTheWholeJurisdiction() {
        responses.remove("sample-eu.json");
        waitForText(".events", "No node answers");

        setSample("eu-1-0", "");
        waitForText(".events", "eu-1-0 answers");
    }

    @Test
    void keepsResultsWhenAnotherNodeIsPolled() {
        setSample("eu-2-0", formatMove(SECOND_MOVE_ID, "done"));
        waitForText(".finished", SECOND_MOVE_ID);

        assertThat(browser.readText(".finished")).containsSubsequence(SECOND_MOVE_ID, FIRST_MOVE_ID);
    }

    @Test
    void countsASurvivorWithoutALeaderAsUp() {
        assertThat(browser.readText(".total")).contains("1/1");
    }

    private void setSample(String observer, String moves) {
        responses.put("sample-eu.json", () -> """
        {"observer": "%s", "time_millis": %d, "disks_to_retire": [], "unfinished_move_count": 0, "moves": [%s],
         "regions": [{"name": "eu-1", "leader_counts": [], "nodes": []}],
         "health": {"serving": false, "problems": [], "nodes": [{"name": "eu-1-0", "region": "eu-1", "state": "catching_up"}]}}
        """.formatted(observer, System.currentTimeMillis(), moves));
    }

    private void setMove(String moveId, Supplier<String> response) {
        responses.put("move-" + moveId + "-eu.json", response);
    }

    private static String formatMove(String moveId, String state) {
        return """
        {"move_id": "%s", "state": "%s", "waiting_for": [], "finished_at": "%s"}
        """.formatted(moveId, state, state.equals("done") ? "2027-01-01T00:00:00Z" : "");
    }

    private void searchMove(String moveId) {
        browser.runScript(
                "document.querySelector('input').value = arguments[0]; document.forms[0].requestSubmit()", moveId);
    }

    private void waitForText(String selector, String expectedText) {
        long startNanos = System.nanoTime();
        while (!browser.readText(selector).contains(expectedText)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("%s shows %s", selector, expectedText)
                    .isLessThan(TIMEOUT);
        }
    }

    private void sendResponse(HttpExchange exchange) throws IOException {
        String name = exchange.getRequestURI().getPath().substring(1);
        String extension = name.substring(name.lastIndexOf('.') + 1);
        String json = responses.getOrDefault(name, () -> null).get();
        try (exchange;
                InputStream file = ConsoleSite.class.getResourceAsStream(name)) {
            exchange.getResponseHeaders()
                    .set("Content-Type", "text/" + (extension.equals("js") ? "javascript" : extension));
            exchange.sendResponseHeaders(file != null || json != null ? 200 : 503, 0);
            exchange.getResponseBody()
                    .write(
                            file != null
                                    ? file.readAllBytes()
                                    : Objects.requireNonNullElse(
                                                    json, "{\"code\": \"unavailable\", \"detail\": \"down\"}")
                                            .getBytes(UTF_8));
        }
    }
}
