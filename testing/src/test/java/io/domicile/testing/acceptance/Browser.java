package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A headless Chromium that resolves no host name, driven through the WebDriver protocol. */
final class Browser implements AutoCloseable {
    static final Path DRIVER = Path.of("/usr/bin/chromedriver");
    private static final Pattern PORT = Pattern.compile("successfully on port (\\d+)");

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Process driver;
    private final String sessionUrl;

    Browser() throws IOException {
        driver = new ProcessBuilder(DRIVER.toString(), "--port=0")
                .redirectErrorStream(true)
                .start();
        String url = "http://127.0.0.1:%s/session"
                .formatted(driver.inputReader()
                        .lines()
                        .map(PORT::matcher)
                        .filter(Matcher::find)
                        .findFirst()
                        .orElseThrow()
                        .group(1));
        List<String> arguments = List.of(
                "--headless",
                "--no-sandbox",
                "--no-proxy-server",
                "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        sessionUrl = url + "/"
                + sendCommand(
                                url,
                                Map.of(
                                        "capabilities",
                                        Map.of("alwaysMatch", Map.of("goog:chromeOptions", Map.of("args", arguments)))))
                        .required("sessionId")
                        .asText();
    }

    void openPage(String url) {
        sendCommand(sessionUrl + "/url", Map.of("url", url));
    }

    JsonNode runScript(String script, Object... arguments) {
        return sendCommand(sessionUrl + "/execute/sync", Map.of("script", script, "args", arguments));
    }

    /** Returns the visible text of the first element that matches {@code selector}, or the empty string. */
    String readText(String selector) {
        return runScript("return document.querySelector(arguments[0])?.innerText ?? ''", selector)
                .asText();
    }

    /** Runs a command of the DevTools protocol. */
    void runDevToolsCommand(String name, Map<String, Object> parameters) {
        sendCommand(sessionUrl + "/goog/cdp/execute", Map.of("cmd", name, "params", parameters));
    }

    @Override
    public void close() {
        try {
            sendRequest(HttpRequest.newBuilder(URI.create(sessionUrl)).DELETE());
        } finally {
            driver.destroy();
            http.close();
        }
    }

    private JsonNode sendCommand(String url, Map<String, Object> body) {
        return sendRequest(HttpRequest.newBuilder(URI.create(url))
                .POST(HttpRequest.BodyPublishers.ofByteArray(StrictJson.encode(body))));
    }

    private JsonNode sendRequest(HttpRequest.Builder request) {
        HttpResponse<byte[]> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        JsonNode value = StrictJson.parse(response.body(), JsonNode.class).path("value");
        assertThat(response.statusCode()).as(value.toString()).isEqualTo(200);
        return value;
    }
}
