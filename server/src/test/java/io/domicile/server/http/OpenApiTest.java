package io.domicile.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.FeedEvent;
import io.domicile.client.Move;
import io.domicile.protocol.Json;
import io.domicile.protocol.Permission;
import io.domicile.server.json.BatchJson;
import io.domicile.server.json.CustomerPageJson;
import io.domicile.server.json.FeedEventJson;
import io.domicile.server.json.HoldJson;
import io.domicile.server.json.OperationJson;
import io.domicile.server.json.PartsJson;
import io.domicile.server.json.PlacementJson;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.ScanPageJson;
import io.domicile.server.json.TransactionJson;
import io.domicile.server.json.TransactionResultJson;
import io.domicile.server.pki.MoveJson;
import io.domicile.server.pki.ReceiptJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares docs/openapi.yaml with the server's router, error mapping and JSON types. */
class OpenApiTest {
    private static JsonNode document;

    @BeforeAll
    static void readDocument() throws IOException {
        document = new YAMLMapper().readTree(new File("../docs/openapi.yaml"));
    }

    @Test
    void describesEveryEndpointWithItsQueryParametersAndRole() {
        List<Endpoint> described = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (method.equals("parameters")) {
                        return;
                    }
                    Endpoint endpoint = RequestHead.parse(new DefaultHttpRequest(
                                    HttpVersion.HTTP_1_1,
                                    HttpMethod.valueOf(method.toUpperCase(Locale.ROOT)),
                                    path.replaceAll("\\{\\w+}", "eu:1"),
                                    new DefaultHttpHeaders().set("Host", "node")))
                            .getEndpoint();
                    described.add(endpoint);
                    assertThat(operation.get("operationId").asText()).isEqualTo(endpoint.getLabel());
                    Permission permission = endpoint.getRequiredPermission();
                    assertThat(operation.path("x-role").asText("app"))
                            .as(path)
                            .isEqualTo(
                                    switch (permission) {
                                        case MONITOR -> "monitor";
                                        case LOCATE -> "reader or operator";
                                        case READ_DATA -> "reader";
                                        case ACCESS_DATA -> "app";
                                        case REHOME -> "app or operator";
                                        case RESTORE_DATA -> "admin";
                                        case READ_FEED -> "feed";
                                        case CONNECT, LIST_DIGESTS, BACK_UP, WRITE_CATALOG ->
                                            throw new AssertionError("no endpoint may need " + permission);
                                        case OPERATE -> "operator";
                                    });
                    assertThat(operation.get("responses").has("403"))
                            .as("403 of %s, which any revoked user gets", path)
                            .isTrue();
                    assertThat(operation
                                    .path("parameters")
                                    .valueStream()
                                    .map(OpenApiTest::resolveReference)
                                    .filter(parameter ->
                                            parameter.get("in").asText().equals("query"))
                                    .map(parameter -> parameter.get("name").asText()))
                            .containsExactlyInAnyOrderElementsOf(endpoint.listQueryParameters());
                }));

        assertThat(described).containsExactlyInAnyOrder(Endpoint.values());
    }

    @Test
    void describesEveryErrorCodeUnderItsStatus() throws IOException {
        List<Exception> errors = new ArrayList<>(List.of(
                new RouteException(List.of()), new RouteException(List.of("GET")), new EpochRequiredException(1)));
        Stream.of(ErrorCode.values()).forEach(code -> errors.add(new DomicileException(code, "detail")));
        Map<String, String> expected = new HashMap<>();
        for (Exception error : errors) {
            FullHttpResponse response = Responses.createErrorResponse(error);
            JsonNode problem = Json.createMapper().readTree(ByteBufUtil.getBytes(response.content()));
            expected.put(
                    problem.get("code").asText(), "Error" + response.status().code());
        }

        Map<String, String> described = new HashMap<>();
        document.at("/components/responses")
                .forEachEntry((name, response) ->
                        listTexts(response.path("x-codes")).forEach(code -> described.put(code, name)));
        assertThat(described).isEqualTo(expected);
        assertThat(listTexts(document.at("/components/schemas/Problem/properties/code/enum")))
                .containsExactlyInAnyOrderElementsOf(expected.keySet());
    }

    @Test
    void describesTheFieldsOfEveryJsonType() {
        Map<String, Class<?>> types = Map.ofEntries(
                Map.entry("Home", Gateway.HomeJson.class),
                Map.entry("Rehome", Gateway.RehomeJson.class),
                Map.entry("Placement", PlacementJson.class),
                Map.entry("Transaction", TransactionJson.class),
                Map.entry("Parts", PartsJson.class),
                Map.entry("Batch", BatchJson.class),
                Map.entry("Call", BatchJson.CallJson.class),
                Map.entry("Scan", BatchJson.ScanJson.class),
                Map.entry("Outcomes", BatchJson.OutcomesJson.class),
                Map.entry("Outcome", BatchJson.OutcomeJson.class),
                Map.entry("Part", PartsJson.PartJson.class),
                Map.entry("PartResults", PartsJson.ResultsJson.class),
                Map.entry("Operation", OperationJson.class),
                Map.entry("TransactionResult", TransactionResultJson.class),
                Map.entry("OperationResult", TransactionResultJson.ResultJson.class),
                Map.entry("ScanPage", ScanPageJson.class),
                Map.entry("Record", ScanPageJson.RecordJson.class),
                Map.entry("CustomerPage", CustomerPageJson.class),
                Map.entry("ListedCustomer", CustomerPageJson.CustomerJson.class),
                Map.entry("Feed", FeedEndpoints.FeedJson.class),
                Map.entry("FeedCursors", FeedEndpoints.CursorsJson.class),
                Map.entry("FeedPage", FeedEndpoints.PageJson.class),
                Map.entry("CustomerChanges", FeedEndpoints.CustomerChangesJson.class),
                Map.entry("FeedEvent", FeedEventJson.class),
                Map.entry("FeedTransaction", FeedEvent.Transaction.class),
                Map.entry("Mutation", FeedEventJson.MutationJson.class),
                Map.entry("HoldOptions", HoldJson.OptionsJson.class),
                Map.entry("Hold", HoldJson.class),
                Map.entry("Holds", HoldJson.ListJson.class),
                Map.entry("Move", MoveJson.class),
                Map.entry("Receipt", ReceiptJson.class),
                Map.entry("Holder", ReceiptJson.HolderJson.class),
                Map.entry("Signed", ReceiptJson.SignedJson.class),
                Map.entry("Problem", ProblemJson.class));
        JsonNode schemas = document.at("/components/schemas");

        assertThat(schemas.fieldNames()).toIterable().containsExactlyInAnyOrderElementsOf(types.keySet());
        types.forEach((name, type) -> {
            List<RecordComponent> fields = List.of(type.getRecordComponents());
            assertThat(schemas.get(name).get("properties").fieldNames())
                    .toIterable()
                    .containsExactlyElementsOf(
                            fields.stream().map(OpenApiTest::getJsonName).toList());
            assertThat(listTexts(schemas.get(name).path("required")))
                    .containsExactlyElementsOf(fields.stream()
                            .filter(OpenApiTest::isRequired)
                            .map(OpenApiTest::getJsonName)
                            .toList());
        });
        assertThat(listTexts(schemas.at("/Move/properties/state/enum")))
                .containsExactlyElementsOf(Stream.of(Move.State.values())
                        .map(Move.State::getStateName)
                        .toList());
    }

    /** A generator creates no parameter and no result for a body without a schema. */
    @Test
    void givesEveryBodyASchema() {
        assertThat(document.findValues("content").stream().flatMap(JsonNode::valueStream))
                .isNotEmpty()
                .allMatch(mediaType -> mediaType.has("schema"));
    }

    /** The Java client of OpenAPI Generator 7.14 validates a required object without checking for null. */
    @Test
    void requiresNoNullableObject() {
        document.at("/components/schemas")
                .forEachEntry((name, schema) -> assertThat(listTexts(schema.path("required")))
                        .as(name)
                        .noneMatch(field -> schema.get("properties").get(field).has("oneOf")));
    }

    @Test
    void resolvesEveryReference() {
        assertThat(document.findParents("$ref"))
                .isNotEmpty()
                .noneMatch(reference -> resolveReference(reference).isMissingNode());
    }

    private static JsonNode resolveReference(JsonNode reference) {
        return document.at(reference.get("$ref").asText().substring(1));
    }

    private static List<String> listTexts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static String getJsonName(RecordComponent field) {
        return new PropertyNamingStrategies.SnakeCaseStrategy().translate(field.getName());
    }

    private static boolean isRequired(RecordComponent field) {
        return !field.getAnnotatedType().isAnnotationPresent(Nullable.class)
                || (field.getAccessor().isAnnotationPresent(JsonInclude.class)
                        && !field.getType().isRecord());
    }
}
