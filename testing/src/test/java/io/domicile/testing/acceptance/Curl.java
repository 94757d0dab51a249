package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Calls the HTTP API of one region's node with curl. Relative paths start at {@code /v1/customers/}. */
record Curl(ClusterExtension cluster, String region, String role) {
    /** An HTTP response. */
    record Response(int status, String body) {
        JsonNode parseBody() {
            try {
                return ClusterExtension.MAPPER.readTree(body);
            } catch (JsonProcessingException e) {
                throw new AssertionError("the body is not JSON: " + body, e);
            }
        }

        String getField(String name) {
            return parseBody().required(name).asText();
        }

        boolean isRetryable() {
            return status >= 400 && parseBody().required("retryable").asBoolean();
        }

        Response requireStatus(int expectedStatus) {
            assertThat(status).as("status of response %s", body).isEqualTo(expectedStatus);
            return this;
        }
    }

    /** Sends one request. Later {@code options} override the credentials. */
    CommandResult runCurl(String method, String path, String... options) {
        return CommandResult.runCommand(createCommand(method, path, options));
    }

    List<String> createCommand(String method, String path, String... options) {
        List<String> command = new ArrayList<>(List.of("curl", "--silent", "--show-error", "--noproxy", "*"));
        command.addAll(List.of("--max-time", "30", "--write-out", "%{http_code}", "--request", method));
        command.addAll(List.of(
                "--cacert", cluster.getCredentialFile(region, role, "ca").toString()));
        command.addAll(List.of(
                "--cert", cluster.getCredentialFile(region, role, "cert").toString()));
        command.addAll(
                List.of("--key", cluster.getCredentialFile(region, role, "key").toString()));
        command.addAll(List.of(options));
        command.add(cluster.getNodeField(region, "http_url")
                + (path.startsWith("/") ? "" : path.startsWith("?") ? "/v1/customers" : "/v1/customers/")
                + path);
        return command;
    }

    Response sendOnce(String method, String path, String... options) {
        String output = runCurl(method, path, options).requireSuccess().stdout();
        int statusOffset = output.length() - 3;
        return new Response(Integer.parseInt(output.substring(statusOffset)), output.substring(0, statusOffset));
    }

    /** Repeats the request while the error is retryable, and adds an epoch that is required, as the API tells callers to. */
    Response sendRequest(String method, String path, String... options) {
        AtomicReference<Response> response = new AtomicReference<>();
        ClusterExtension.waitUntil(
                method + " " + path + " gets a final answer",
                () -> !response.updateAndGet(_ -> sendOnce(method, path, options))
                        .isRetryable());
        return response.get().status() == 428
                ? sendRequest(method, path + "?expected_epoch=" + response.get().getField("epoch"), options)
                : response.get();
    }

    void createCustomer(String customerId) {
        sendRequest("PUT", customerId, "--header", "Idempotency-Key: create", "--data", formatHome(region))
                .requireStatus(201);
    }

    void putRecord(String customerId, String key, String value) {
        sendRequest("PUT", customerId + "/records/" + key, "--data-binary", value)
                .requireStatus(200);
    }

    String getRecord(String customerId, String key) {
        return sendRequest("GET", customerId + "/records/" + key)
                .requireStatus(200)
                .body();
    }

    /** Moves a customer, and returns the first status that says {@code done}. */
    Response moveCustomer(String customerId, String home) {
        String moveId = sendRequest("POST", customerId + "/moves", "--data", formatHome(home))
                .requireStatus(202)
                .getField("move_id");
        AtomicReference<Response> status = new AtomicReference<>();
        ClusterExtension.waitUntil("move " + moveId + " is done", () -> {
            status.set(sendRequest("GET", customerId + "/moves/" + moveId).requireStatus(200));
            assertThat(status.get().getField("state")).isNotEqualTo("aborted");
            return status.get().getField("state").equals("done");
        });
        return status.get();
    }

    static String formatHome(String region) {
        return "{\"home\": \"" + region + "\"}";
    }
}
