package io.domicile.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Reads and writes a history as JSON Lines: a header with {@code format_version}, then one {@link Call} per line.
 * Requests and responses use the standard JSON mapping of the client protocol's messages.
 */
public final class HistoryFile {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();

    private HistoryFile() {}

    public static void writeCalls(Path file, Iterable<Call> calls) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(MAPPER.createObjectNode().put("format_version", FORMAT_VERSION) + "\n");
            for (Call call : calls) {
                ObjectNode line = MAPPER.createObjectNode()
                        .put("id", call.id())
                        .put("client", call.client())
                        .put("customer_id", call.customerId())
                        .put("invoke_nanos", call.invokeNanos())
                        .put("complete_nanos", call.completeNanos())
                        .put("outcome", call.getOutcome().name().toLowerCase(Locale.ROOT))
                        .putRawValue("request", new RawValue(PRINTER.print(call.request())))
                        .putRawValue("response", new RawValue(PRINTER.print(call.response())));
                writer.write(line + "\n");
            }
        }
    }

    public static List<Call> readCalls(Path file) throws IOException {
        List<Call> calls = new ArrayList<>();
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            String header = reader.readLine();
            if (header == null || MAPPER.readTree(header).path("format_version").asInt() != FORMAT_VERSION) {
                throw new IOException(file + " does not start with format_version " + FORMAT_VERSION);
            }
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                try {
                    calls.add(parseCall(MAPPER.readTree(line)));
                } catch (IOException | IllegalArgumentException e) {
                    throw new IOException("line " + (calls.size() + 2) + " of " + file + " is not a call", e);
                }
            }
        }
        return calls;
    }

    private static Call parseCall(JsonNode line) throws IOException {
        return new Call(
                line.required("id").asLong(),
                line.required("client").asText(),
                line.required("customer_id").asText(),
                line.required("invoke_nanos").asLong(),
                line.required("complete_nanos").asLong(),
                parseMessage(line.required("request"), Request.newBuilder()).build(),
                parseMessage(line.required("response"), Response.newBuilder()).build());
    }

    private static <B extends Message.Builder> B parseMessage(JsonNode json, B builder) throws IOException {
        JsonFormat.parser().merge(json.toString(), builder);
        return builder;
    }
}
