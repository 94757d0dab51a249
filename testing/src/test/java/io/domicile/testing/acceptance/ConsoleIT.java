package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.connection.Router;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.viewer.ConsoleViewer;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks who can read the web console, what its responses hold, and what a browser shows. */
class ConsoleIT {
    private static final List<String> RESOURCES =
            List.of("", "console.js", "charts.js", "console.css", "settings.json", "sample-eu.json");

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private Router router;
    private ConsoleViewer viewer;
    private String nodeUrl;

    @BeforeEach
    void startViewer() throws IOException {
        router = Router.connectDirectory(
                ClusterDirectory.open(CLUSTER.getDirectory()), null, Role.ADMIN, UnaryOperator.identity());
        viewer = new ConsoleViewer(router, 0);
        nodeUrl = CLUSTER.getNodeField("eu-1", "http_url") + "/console/";
    }

    @AfterEach
    void stopViewer() {
        viewer.close();
        router.close();
    }

    @Test
    void requiresTheTokenOrAnAdminCertificateOfTheJurisdiction() throws IOException {
        URI url = URI.create(viewer.getUrl());
        assertThat(url.getHost()).isEqualTo("127.0.0.1");
        try (ConsoleViewer other = new ConsoleViewer(router, 0)) {
            URI otherToken = url.resolve(URI.create(other.getUrl()).getPath());
            for (String name : RESOURCES) {
                assertThat(fetchResponse(url + name))
                        .startsWith("HTTP/1.1 200")
                        .containsIgnoringCase("Content-Security-Policy: default-src 'none'");
                assertThat(fetchResponse(url.resolve("/") + name)).startsWith("HTTP/1.1 403");
                assertThat(fetchResponse(otherToken + name)).startsWith("HTTP/1.1 403");

                assertThat(fetchFromNode(name, "eu-2", "admin"))
                        .startsWith("HTTP/1.1 200")
                        .containsIgnoringCase("Content-Security-Policy: default-src 'none'");
                assertThat(fetchFromNode(name, "eu-2", "app"))
                        .startsWith("HTTP/1.1 403")
                        .contains("cert issue --role operator");
                assertThat(fetchFromNode(name, "us-1", "admin")).isEmpty();
                assertThat(fetchResponse(nodeUrl + name, "--cacert", getCaFile()))
                        .isEmpty();
            }
        }
        assertThat(fetchResponse(url.toString(), "--request", "POST")).startsWith("HTTP/1.1 405");
        assertThat(fetchResponse(url + "sample-us.json")).startsWith("HTTP/1.1 200");
        assertThat(fetchFromNode("sample-us.json", "eu-2", "admin")).startsWith("HTTP/1.1 404");
    }

    @Test
    void adoptsMapThatChangesAfterItsStart() throws IOException {
        CLUSTER.runCommand("cert", "revoke", "br-1", "console-map", "--unlisted")
                .requireSuccess();
        Topology expected = ClusterDirectory.open(CLUSTER.getDirectory()).topology();

        assertThat(fetchResponse(viewer.getUrl() + "sample-br.json")).startsWith("HTTP/1.1 200");

        ClusterExtension.waitUntil(
                "the console has the new map",
                () -> router.getTopology().findJurisdiction("br").orElseThrow().version()
                        >= expected.findJurisdiction("br").orElseThrow().version());
    }

    @Test
    void showsLeadersAndReceiptsWithoutContents() throws IOException {
        String marker = "confidential";
        String customerId = "eu:" + marker;
        Curl admin = new Curl(CLUSTER, "eu-1", "admin");
        admin.createCustomer(customerId);
        admin.putRecord(customerId, marker, marker);
        // The move cannot finish before a sample lists it, because it waits for the paused node.
        CLUSTER.runLocal("pause", "eu-3");
        String moveId = admin.sendRequest("POST", customerId + "/moves", "--data", Curl.formatHome("us-1"))
                .requireStatus(202)
                .getField("move_id");
        List<String> responses = new ArrayList<>();

        JsonNode degraded = waitForSample(responses, moveId, "\"waiting_for\":[\"eu-3-0\"]", "[0,0,0],\"nodes\":[]");
        assertThat(degraded.at("/regions/2/nodes")).isEmpty();
        assertThat(degraded.at("/regions/0/nodes/0/served").asLong()).isPositive();
        assertThat(degraded.at("/regions/0/nodes/0/write_latency_counts")).isNotEmpty();
        CLUSTER.startAllNodes();
        JsonNode finished = waitForSample(responses, "\"state\":\"done\"");

        assertThat(finished.at("/moves/0/receipt/holders").findValuesAsText("node"))
                .containsExactlyInAnyOrder("eu-1-0", "eu-2-0", "eu-3-0");
        assertThat(finished.at("/regions/2/leader_counts/2")).isEqualTo(finished.required("groups_per_home"));
        responses.add(fetchResponse(viewer.getUrl() + "sample-us.json"));
        responses.add(fetchFromNode("sample-eu.json", "eu-1", "admin"));
        assertThat(responses)
                .allSatisfy(response -> assertThat(response).contains("regions").doesNotContain(marker));
    }

    @Test
    void pageAndApiAgreeWithStatusInEveryOutage() throws IOException {
        assumeThat(Browser.DRIVER).isExecutable();
        try (Browser browser = new Browser()) {
            browser.openPage(viewer.getUrl());
            waitForVerdict(browser, "Serving", "Survives", "");

            CLUSTER.runLocal("pause", "eu-1");
            waitForVerdict(browser, "Serving", "Would not survive", "eu-1-0 unreachable");

            CLUSTER.runLocal("pause", "eu-2");
            browser.openPage(viewer.getUrl());
            waitForVerdict(browser, "Refuses requests", "Would not survive", "eu-2-0 unreachable");
            waitForText(browser, ".total", "1/3");

            CLUSTER.runLocal("pause", "eu-3");
            waitForText(browser, ".badge", "No node answers");
            assertThat(browser.readText(".problems")).contains("eu-1-0", "eu-2-0", "eu-3-0");
            assertThat(browser.readText(".events")).contains("No node answers");
        }
    }

    @Test
    void pageSurvivesFailedRequestsAndFindsFinishedMoveAtPhoneWidth() throws IOException {
        assumeThat(Browser.DRIVER).isExecutable();
        Curl admin = new Curl(CLUSTER, "eu-1", "admin");
        admin.createCustomer("eu:looked-up");
        String moveId = admin.moveCustomer("eu:looked-up", "br-1").getField("move_id");
        try (Browser browser = new Browser()) {
            browser.runDevToolsCommand(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", 340, "height", 700, "deviceScaleFactor", 1, "mobile", true));
            browser.runDevToolsCommand("Network.enable", Map.of());
            browser.runDevToolsCommand("Network.setBlockedURLs", Map.of("urls", List.of("*settings.json")));
            browser.openPage(viewer.getUrl());
            waitForText(browser, "#notice", "keeps trying");
            browser.runDevToolsCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
            // The page's polls and the catalog's traffic are no operations.
            waitForText(browser, ".total", "3/3\t\t0\t0");

            browser.runScript(
                    "document.querySelector('input').value = arguments[0]; document.forms[0].requestSubmit()", moveId);
            waitForText(browser, "#lookup", "Move to br-1: done");
            assertThat(browser.runScript("return document.documentElement.scrollWidth")
                            .asInt())
                    .isEqualTo(340);

            // Requests now wait for a handler that never answers.
            browser.runDevToolsCommand("Fetch.enable", Map.of());
            waitForText(browser, ".problems", "No answer since");
            assertThat(browser.readText(".badge")).isEqualTo("No current data");
        }
    }

    @Test
    void pageTellsRevocationFromOutage(@TempDir Path copy) throws IOException {
        assumeThat(Browser.DRIVER).isExecutable();
        Path credentials = copy.resolve("credentials/eu-1");
        CLUSTER.runCommand("cert", "issue", "--role=admin", "--region=eu-1", "--name=admin", "--out=" + credentials)
                .requireSuccess();
        ClusterDirectory directory = new ClusterDirectory(copy, router.getTopology());
        try (Router revokedRouter = Router.connectDirectory(directory, "eu-1", Role.ADMIN, UnaryOperator.identity());
                ConsoleViewer revokedViewer = new ConsoleViewer(revokedRouter, 0);
                Browser browser = new Browser()) {
            browser.openPage(revokedViewer.getUrl());
            waitForText(browser, ".badge", "Serving");

            CLUSTER.runCommand("cert", "revoke", "eu-1", "admin").requireSuccess();

            waitForText(browser, ".badge", "Access refused");
            assertThat(browser.readText(".problems")).contains("was revoked", "cert issue");
        }
    }

    /** Waits until the page, {@code status} and {@code GET /v1/status} list the same problems of eu. */
    private static void waitForVerdict(Browser browser, String verdict, String redundancy, String problem)
            throws IOException {
        String statusUrl = CLUSTER.getNodeField("eu-3", "http_url") + "/v1/status";
        waitForText(browser, ".badge", verdict);
        waitForText(browser, ".redundancy", redundancy);
        waitForText(browser, ".problems", problem);
        ClusterExtension.waitUntil("the page and the API agree with status", () -> {
            JsonNode health = parseHealth(CLUSTER.runCommand("status", "--region", "eu-3", "-o", "json")
                    .stdout());
            String problems = health.required("problems")
                    .valueStream()
                    .map(JsonNode::asText)
                    .collect(Collectors.joining("\n"));
            return health.required("serving").asBoolean() == verdict.equals("Serving")
                    && problems.equals(browser.readText(".problems"))
                    && health.equals(parseHealth(
                            fetchWithCertificate(statusUrl, "eu-3", "admin").split("\r\n\r\n", 2)[1]));
        });
    }

    private static JsonNode parseHealth(String status) {
        return StrictJson.parse(status.getBytes(UTF_8), JsonNode.class).requiredAt("/jurisdictions/0");
    }

    private static void waitForText(Browser browser, String selector, String expectedText) {
        ClusterExtension.waitUntil(
                selector + " shows " + expectedText,
                () -> browser.readText(selector).contains(expectedText));
    }

    /** Polls until a sample of eu has all {@code expectedTexts}, and adds every response to {@code responses}. */
    private JsonNode waitForSample(List<String> responses, String... expectedTexts) throws IOException {
        ClusterExtension.waitUntil("a sample has " + List.of(expectedTexts), () -> {
            responses.add(fetchResponse(viewer.getUrl() + "sample-eu.json"));
            return List.of(expectedTexts).stream().allMatch(responses.getLast()::contains);
        });
        return ClusterExtension.MAPPER.readTree(responses.getLast().split("\r\n\r\n", 2)[1]);
    }

    private String fetchFromNode(String name, String region, String role) {
        return fetchWithCertificate(nodeUrl + name, region, role);
    }

    private static String fetchWithCertificate(String url, String region, String role) {
        return fetchResponse(
                url,
                "--cacert",
                getCaFile(),
                "--cert",
                CLUSTER.getCredentialFile(region, role, "cert").toString(),
                "--key",
                CLUSTER.getCredentialFile(region, role, "key").toString());
    }

    private static String getCaFile() {
        return CLUSTER.getCredentialFile("eu-1", "admin", "ca").toString();
    }

    /** Returns the status line, headers and body, or the empty string if the TLS handshake fails. */
    private static String fetchResponse(String url, String... options) {
        List<String> command =
                new ArrayList<>(List.of("curl", "--silent", "--include", "--noproxy", "*", "--max-time", "30", url));
        command.addAll(List.of(options));
        return CommandResult.runCommand(command).stdout();
    }
}
