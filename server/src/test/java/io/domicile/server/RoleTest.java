package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.MapOffer;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.server.admin.AdminRequest;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Sends every request with every role to every port. The expected roles are in {@link #ROLES_BY_COMMAND} and in the
 * {@code x-role} of the OpenAPI document, and a request or a role that lacks an entry fails the test.
 */
class RoleTest extends ClusterFixture {
    private static final String MARKER = "SECRETSECRET";
    private static final String CUSTOMER_PATH = "/v1/customers/eu:ada";

    private static final Map<String, Set<String>> INCLUDED_ROLES = Map.of(
            "monitor", Set.of("monitor"),
            "reader", Set.of("monitor", "reader"),
            "feed", Set.of("monitor", "reader", "feed"),
            "backup", Set.of("monitor", "backup"),
            "app", Set.of("monitor", "reader", "app"),
            "operator", Set.of("monitor", "operator"),
            "admin", Set.of("monitor", "reader", "feed", "app", "operator", "admin"));

    /** The least roles that may send each command of the client protocol. */
    private static final Map<String, String> ROLES_BY_COMMAND = Map.ofEntries(
            entry("probe", "reader or operator"),
            entry("locate", "reader or operator"),
            entry("get_topology", "reader or operator"),
            entry("renew_lease", "reader or operator"),
            entry("renew_leases", "reader or operator"),
            entry("get_non_residents", "reader or operator"),
            entry("transaction", "reader"),
            entry("scan", "reader"),
            entry("create_customer", "app"),
            entry("transaction_control", "app"),
            entry("import_keys", "app"),
            entry("rehome", "app or operator"),
            entry("list_customers", "feed or operator"),
            entry("read_changes", "feed"),
            entry("read_customer_changes", "feed"),
            entry("exchange_erasures", "backup"),
            entry("start_move", "operator"),
            entry("put_hold", "operator"),
            entry("remove_hold", "operator"),
            entry("list_holds", "operator"),
            entry("get_move", "operator"),
            entry("abort_move", "operator"),
            entry("release_customer", "operator"),
            entry("erase_duplicate", "operator"),
            entry("transaction_audit", "operator"),
            entry("get_shard_status", "operator"),
            entry("retire_disk", "operator"),
            entry("force_rebuild", "operator"),
            entry("share_time", "node"),
            entry("prepare_restore", "admin"),
            entry("restore_records", "admin"));

    private record HttpOperation(String method, String pathTemplate, String leastRoles) {
        String resolvePath(String customerId) {
            return pathTemplate
                    .replace("{id}", customerId)
                    .replace("{key}", "key" + MARKER)
                    .replace("{resource}", "")
                    .replaceAll("\\{\\w+}", "name");
        }
    }

    @BeforeEach
    void startNodes() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
    }

    @Test
    void checksEveryRequestOfEveryRole() throws IOException, InterruptedException {
        assertThat(listCommands())
                .extracting(FieldDescriptor::getName)
                .containsExactlyInAnyOrderElementsOf(ROLES_BY_COMMAND.keySet());
        assertThat(Role.listUserRoles())
                .extracting(Role::getRoleName)
                .containsExactlyInAnyOrderElementsOf(INCLUDED_ROLES.keySet());
        for (String role : INCLUDED_ROLES.keySet()) {
            checkHttpPort(role);
            checkNodeConnections(role);
            if (role.equals("monitor")) {
                assertThat(sendHello(
                                "eu-monitor",
                                nodes.getAddress("eu-1-0").port(),
                                nodes.createHello(ConnectionKind.CONNECTION_KIND_CLIENT)))
                        .contains("not monitor");
            } else {
                checkClientPort(role);
            }
        }
    }

    @Test
    void operatorReceivesNoContents() throws IOException, InterruptedException {
        parseBody(200, nodes.sendRequest("eu-operator", "POST", "/v1/admin", "{\"action\":\"ConfigureFeed\"}"));
        parseBody(
                201,
                nodes.sendRequest(
                        "eu-app", "PUT", CUSTOMER_PATH, "{\"home\":\"eu-2\"}", "Idempotency-Key", "c" + MARKER));
        parseBody(
                200,
                nodes.sendRequest(
                        "eu-app", "PUT", CUSTOMER_PATH + "/records/key" + MARKER, MARKER, "Idempotency-Key", MARKER));

        assertThat(collectResponses("eu-feed")).as("the control").anyMatch(response -> response.contains(MARKER));
        String base64 = Base64.getEncoder().encodeToString(MARKER.getBytes(ISO_8859_1));
        assertThat(collectResponses("eu-operator"))
                .noneMatch(response -> response.contains(MARKER) || response.contains(base64));
        assertThat(nodes.readAuditLines("eu-1-0", "eu-2-0", "eu-3-0"))
                .anyMatch(line -> line.contains("\"role\":\"operator\""))
                .noneMatch(line -> line.contains(MARKER));
    }

    @Test
    void operatorListsDigestsWithoutIds() {
        nodes.openClient("eu-app").asBlocking().createCustomer("eu:ada", "eu-1");

        CustomerPage.Entry forFeed = listOnlyCustomer("eu-feed");
        CustomerPage.Entry forOperator = listOnlyCustomer("eu-operator");

        assertThat(forFeed.id()).contains("eu:ada");
        assertThat(forOperator.id()).isEmpty();
        assertThat(forOperator.digest()).isEqualTo(forFeed.digest());
    }

    private CustomerPage.Entry listOnlyCustomer(String user) {
        List<CustomerPage.Entry> entries = nodes.openClient(user)
                .asBlocking()
                .listCustomers(CustomerQuery.DEFAULT)
                .customers();
        assertThat(entries).hasSize(1);
        return entries.getFirst();
    }

    private void checkHttpPort(String role) throws IOException, InterruptedException {
        for (HttpOperation operation : listHttpOperations()) {
            int status = nodes.sendRequest("eu-" + role, operation.method(), operation.resolvePath("eu:absent"), "")
                    .statusCode();
            assertThat(status != 403)
                    .as("%s for %s", operation, role)
                    .isEqualTo(isPermitted(role, operation.leastRoles()));
        }
        String write = "{\"operations\":[{\"op\":\"delete\",\"key\":\"k\"}]}";
        parseBody(
                isPermitted(role, "app") ? 404 : 403,
                nodes.sendRequest("eu-" + role, "POST", "/v1/customers/eu:absent/transactions", write));
        if (!isPermitted(role, "operator")) {
            for (Class<?> action : AdminRequest.class.getPermittedSubclasses()) {
                parseBody(
                        403,
                        nodes.sendRequest(
                                "eu-" + role, "POST", "/v1/admin", "{\"action\":\"" + action.getSimpleName() + "\"}"));
            }
        }
    }

    private void checkClientPort(String role) throws IOException {
        try (ProtocolConnection connection = new ProtocolConnection(nodes, "eu-" + role)) {
            for (FieldDescriptor command : listCommands()) {
                Request.Builder request = connection.createRequest("eu:absent");
                request.setField(command, request.getField(command));
                String leastRoles = ROLES_BY_COMMAND.get(command.getName());
                assertThat(isAccepted(connection, request))
                        .as("%s for %s", command.getName(), role)
                        .isEqualTo(isPermitted(role, leastRoles));
                if (!isPermitted(role, "operator or feed or backup")) {
                    assertThat(isAccepted(connection, addressCatalog(request)))
                            .as("%s of the catalog for %s", command.getName(), role)
                            .isFalse();
                }
            }
            for (OperationType type : OperationType.values()) {
                if (type != OperationType.UNRECOGNIZED) {
                    checkTransaction(connection, role, type);
                }
            }
            Request.Builder scan = connection
                    .createRequest("eu:absent")
                    .setScan(Scan.newBuilder().setLimit(1));
            assertThat(isAccepted(connection, addressCatalog(scan)))
                    .as("scan of the catalog for %s", role)
                    .isEqualTo(isPermitted(role, "operator"));
        }
    }

    private static void checkTransaction(ProtocolConnection connection, String role, OperationType type)
            throws IOException {
        boolean isRead = type == OperationType.OPERATION_TYPE_GET || type == OperationType.OPERATION_TYPE_CHECK;
        Request.Builder request = connection.createRequest("eu:absent").setTransaction(createTransaction(type));
        assertThat(isAccepted(connection, request))
                .as("%s for %s", type, role)
                .isEqualTo(isPermitted(role, isRead ? "reader" : "app"));
        assertThat(isAccepted(connection, request.clone().setPart(TransactionPart.getDefaultInstance())))
                .as("%s in a part for %s", type, role)
                .isEqualTo(isPermitted(role, "app"));
        assertThat(isAccepted(connection, addressCatalog(request)))
                .as("%s of the catalog for %s", type, role)
                .isEqualTo(isRead && isPermitted(role, "operator"));
    }

    /** No user may open a link, exchange maps, or use the border port. */
    private void checkNodeConnections(String role) throws IOException {
        NodeConfig.AddressOverride address = nodes.getAddress("eu-1-0");
        Hello.Builder peer = nodes.createHello(ConnectionKind.CONNECTION_KIND_PEER);
        assertThat(sendHello("eu-2-0", address.port(), peer)).as("the control").isEmpty();
        assertThat(sendHello("eu-" + role, address.port(), peer)).isNotEmpty();
        assertThat(sendHello("eu-" + role, address.port(), peer.setMaps(MapOffer.getDefaultInstance())))
                .isNotEmpty();
        for (ConnectionKind kind :
                List.of(ConnectionKind.CONNECTION_KIND_CLIENT, ConnectionKind.CONNECTION_KIND_BORDER)) {
            assertThatThrownBy(() -> sendHello("eu-" + role, address.borderPort(), nodes.createHello(kind)))
                    .isInstanceOf(IOException.class);
        }
        assertThat(sendHello("us-1-0", address.borderPort(), nodes.createHello(ConnectionKind.CONNECTION_KIND_BORDER)))
                .as("the control")
                .isEmpty();
        assertThat(sendHello(
                        "us-" + role, address.borderPort(), nodes.createHello(ConnectionKind.CONNECTION_KIND_BORDER)))
                .isNotEmpty();
    }

    /** Returns the refusal, or the empty string. */
    private String sendHello(String user, int port, Hello.Builder hello) throws IOException {
        return ProtocolConnection.sendHello(nodes.createSslContext(user, "eu"), port, hello.build())
                .getRefusal();
    }

    /** Sends every request for a customer with records, the erasures last. */
    private List<String> collectResponses(String user) throws IOException, InterruptedException {
        List<String> responses = new ArrayList<>();
        for (HttpOperation operation : listHttpOperations()) {
            responses.add(nodes.sendRequest(user, operation.method(), operation.resolvePath("eu:ada"), "")
                    .body());
        }
        for (String action : List.of("ReadMap", "ReadHistory", "ReadCapacities")) {
            responses.add(nodes.sendRequest(user, "POST", "/v1/admin", "{\"action\":\"" + action + "\"}")
                    .body());
        }
        try (ProtocolConnection connection = new ProtocolConnection(nodes, user)) {
            List<Request.Builder> requests = new ArrayList<>();
            Scan.Builder scan = Scan.newBuilder().setLimit(100);
            requests.add(connection.createRequest("eu:ada").setScan(scan));
            requests.add(addressCatalog(connection.createRequest("eu:ada").setScan(scan)));
            requests.add(
                    connection.createRequest("eu:ada").setScan(Scan.newBuilder().setExportCursor(ByteString.EMPTY)));
            requests.add(connection
                    .createRequest("eu:ada")
                    .setTransaction(createTransaction(OperationType.OPERATION_TYPE_GET)));
            requests.add(connection
                    .createRequest("eu:ada")
                    .setListCustomers(ListCustomers.newBuilder().setLimit(10).setLastDigestHigh(-1)));
            for (FieldDescriptor command : listCommands()) {
                Request.Builder request = connection.createRequest("eu:ada");
                request.setField(command, request.getField(command));
                requests.add(request);
                // The key has a stored result, which a replay would return.
                requests.add(request.clone().setIdempotencyKey(ByteString.copyFromUtf8(MARKER)));
            }
            for (Request.Builder request : requests) {
                responses.add(connection.sendRequest(request).toByteString().toString(ISO_8859_1));
            }
        }
        responses.add(nodes.sendRequest(user, "DELETE", CUSTOMER_PATH + "?expected_epoch=1", "")
                .body());
        return responses;
    }

    private static Transaction.Builder createTransaction(OperationType type) {
        return Transaction.newBuilder()
                .addOperations(Operation.newBuilder().setType(type).setKey(ByteString.copyFromUtf8("key" + MARKER)));
    }

    private static Request.Builder addressCatalog(Request.Builder request) {
        return request.clone().setDigestHigh(Digest.MAX.high()).setDigestLow(Digest.MAX.low());
    }

    private static List<FieldDescriptor> listCommands() {
        return Request.getDescriptor()
                .findFieldByName("scan")
                .getContainingOneof()
                .getFields();
    }

    private static List<HttpOperation> listHttpOperations() throws IOException {
        List<HttpOperation> operations = new ArrayList<>();
        JsonNode paths =
                new YAMLMapper().readTree(new File("../docs/openapi.yaml")).get("paths");
        paths.forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
            if (operation.has("operationId")) {
                operations.add(new HttpOperation(
                        method.toUpperCase(Locale.ROOT),
                        path,
                        operation.path("x-role").asText("app")));
            }
        }));
        return operations;
    }

    private static boolean isPermitted(String role, String leastRoles) {
        // A backup agent locates customers as both of these roles do, and reads no record without being a holder.
        return (role.equals("backup") && leastRoles.equals("reader or operator"))
                || Arrays.stream(leastRoles.split(" or ")).anyMatch(INCLUDED_ROLES.get(role)::contains);
    }

    private static boolean isAccepted(ProtocolConnection connection, Request.Builder request) throws IOException {
        return connection.sendRequest(request).getFailure().getCode() != FailureCode.FAILURE_CODE_PERMISSION_DENIED;
    }
}
