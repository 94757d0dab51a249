package io.domicile.cli.operator;

import static io.domicile.server.pki.CertificateAuthority.DEFAULT_VALIDITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import io.domicile.cli.CommandResult;
import io.domicile.cli.console.Console;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.Move;
import io.domicile.client.SignedReceipt;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Json;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.ReleaseStatement;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Volume;
import io.domicile.server.NodeConfig;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.MoveJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ReceiptCommandTest {
    private static final String MOVE_ID = "0".repeat(32) + "-1";
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.create("test", "eu");
    private static final ObjectMapper MAPPER = Json.createMapper();
    private static final long NOW_MILLIS = System.currentTimeMillis();
    private static final Volume XFS =
            Volume.newBuilder().setFileSystem("xfs").setOverwritesInPlace(true).build();
    private static final Volume BTRFS =
            Volume.newBuilder().setFileSystem("btrfs").build();

    @TempDir
    Path directory;

    private Path caFile;

    @BeforeEach
    void writeAuthority() throws IOException {
        caFile = directory.resolve("ca.pem");
        AUTHORITY.write(caFile, directory.resolve("ca.key"));
    }

    @Test
    void checksTheCustomer() throws IOException {
        Path file = Files.write(
                directory.resolve("move.json"), StrictJson.encode(MoveJson.of(createMove(createReceipt(XFS)))));

        CommandResult.runCommand("receipt", "verify", file, "--ca", caFile, "--customer", "0".repeat(32))
                .assertSuccess();
        CommandResult.runCommand("receipt", "verify", file, "--ca", caFile, "--customer", "1".repeat(32))
                .assertFailure("invalid_receipt", "another customer");
        CommandResult.runCommand("receipt", "verify", file, "--ca", caFile, "--customer", "eu:ada")
                .assertFailure("invalid_argument", "--cluster-secret");
    }

    @Test
    void namesDestinationOfMove() throws IOException {
        byte[] document = StrictJson.encode(MoveJson.of(createMove(createReceipt(XFS))));

        assertThat(verifyDocument(document, "text").assertSuccess().output())
                .contains("move " + MOVE_ID + " to us left no copy in eu");
    }

    @Test
    void receiptOptionReplacesOnlyReceiptOfSameMove() throws IOException {
        Path file = directory.resolve("receipt.json");
        MoveOptions options = CommandLine.populateCommand(new MoveOptions(), "--receipt=" + file);
        PrintStream output = new PrintStream(OutputStream.nullOutputStream());
        Console console = new Console(InputStream.nullInputStream(), output, output);
        Move move = createMove(createReceipt(XFS));
        options.printMove(console, _ -> move, move);
        options.printMove(console, _ -> move, move);
        String otherReceipt = Files.readString(file).replace(MOVE_ID, MOVE_ID + "0");
        Files.writeString(file, otherReceipt);

        assertThatThrownBy(() -> options.printMove(console, _ -> move, move)).hasMessageContaining("not overwritten");

        assertThat(file).hasContent(otherReceipt);
    }

    @Test
    void acceptsTheReceiptOfAMoveThatJacksonSerialized() throws IOException {
        // Spring registers this module.
        JsonNode move = new ObjectMapper().registerModule(new Jdk8Module()).valueToTree(createMove(createReceipt(XFS)));

        verifyDocument(move.at("/receipt/base64").binaryValue(), "text").assertSuccess();
    }

    @Test
    void acceptsTimesThatAGeneratedClientReformatted() throws IOException {
        ObjectNode move = MAPPER.valueToTree(MoveJson.of(createMove(createReceipt(XFS))));
        DateTimeFormatter format =
                DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSXXX").withZone(ZoneOffset.ofHours(2));
        for (String field : List.of("started_at", "finished_at", "erased_at")) {
            for (JsonNode parent : Stream.concat(
                            move.findParents(field).stream(), move.get("receipt").findParents(field).stream())
                    .toList()) {
                ((ObjectNode) parent)
                        .put(
                                field,
                                format.format(Instant.parse(parent.get(field).asText())));
            }
        }

        verifyDocument(MAPPER.writeValueAsBytes(move), "text").assertSuccess();
        ObjectNode receipt = move.withObject("receipt");
        verifyDocument(MAPPER.writeValueAsBytes(receipt), "text").assertSuccess();
        receipt.put("finished_at", receipt.get("finished_at").asText().replace('T', ' '));
        verifyDocument(MAPPER.writeValueAsBytes(receipt), "text").assertSuccess();
        for (String time :
                List.of(format.format(Instant.ofEpochMilli(NOW_MILLIS).plusNanos(1_000)), "yesterday")) {
            verifyDocument(MAPPER.writeValueAsBytes(receipt.put("finished_at", time)), "text")
                    .assertFailure("invalid_receipt", "readable fields differ");
        }
    }

    @Test
    void acceptsAMoveItsReceiptAndTheBytesOfTheJavaClient() throws IOException {
        Move move = createMove(createReceipt(XFS));

        for (byte[] document : List.of(
                StrictJson.encode(MoveJson.of(move)),
                StrictJson.encode(MoveJson.of(move).receipt()),
                move.receipt().orElseThrow().toByteArray())) {
            JsonNode result = verifyDocument(document, "json").parseOutput();
            assertThat(result.get("move_id").asText()).isEqualTo(MOVE_ID);
            assertThat(result.get("overwritten").asBoolean()).isTrue();
            assertThat(result.get("unsigned_fields")).isEmpty();
        }
    }

    @Test
    void rejectsAlteredBytesOfTheJavaClient() throws IOException {
        Signed altered = createMove(createReceipt(XFS)).receipt().orElseThrow().toMessage().toBuilder()
                .setBody(createReceipt(BTRFS).build().toByteString())
                .build();

        verifyDocument(altered.toByteArray(), "text").assertFailure("invalid_receipt", "does not match its signature");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "move_id|\"11111111111111111111111111111111-1\"",
                "state|\"aborted\"",
                "destination_jurisdiction|\"br\"",
                "destination_jurisdiction|null",
                "destination_home|\"us-2\"",
                "waiting_for|[\"eu-1-0\"]",
                "started_at|\"2020-01-01T00:00:00Z\"",
                "finished_at|\"2020-01-01T00:00:00Z\""
            })
    void rejectsAMoveWithAnAlteredField(String field, String value) throws IOException {
        ObjectNode move = MAPPER.valueToTree(MoveJson.of(createMove(createReceipt(XFS))));
        move.set(field, MAPPER.readTree(value));

        verifyDocument(MAPPER.writeValueAsBytes(move), "text")
                .assertFailure("invalid_receipt", "field " + field + " of the move is " + value);
    }

    @Test
    void rejectsAMoveWithAnAddedField() throws IOException {
        ObjectNode move = MAPPER.valueToTree(MoveJson.of(createMove(createReceipt(XFS))));

        verifyDocument(MAPPER.writeValueAsBytes(move.put("customer", "eu:ada")), "text")
                .assertFailure("invalid_receipt", "the move is malformed");
    }

    @Test
    void rejectsAReceiptDatedOutsideItsCertificate() throws IOException {
        Move move = createMove(createReceipt(XFS).setFinishedAtMillis(NOW_MILLIS + 2 * DEFAULT_VALIDITY.toMillis()));

        verifyDocument(StrictJson.encode(MoveJson.of(move)), "text")
                .assertFailure("invalid_receipt", "the receipt is dated outside the validity");
    }

    @Test
    void saysThatTheBytesWereNotOverwritten() throws IOException {
        byte[] document = StrictJson.encode(MoveJson.of(createMove(createReceipt(BTRFS))));

        assertThat(verifyDocument(document, "text").assertSuccess().output())
                .contains("the bytes were not overwritten on eu-1-0 (btrfs), eu-2-0 (btrfs), eu-3-0 (btrfs)")
                .doesNotContain("left no copy");
        assertThat(verifyDocument(document, "json").parseOutput().get("overwritten"))
                .hasToString("false");
    }

    @Test
    void namesADiskThatReleasedThePartitionWithoutOverwritingIt() throws IOException {
        ReleaseStatement release = ReleaseStatement.newBuilder()
                .setFormatVersion(2)
                .setClusterId("test")
                .setNode("eu-1-1")
                .setErasedAtMillis(NOW_MILLIS)
                .setVolume(BTRFS)
                .build();
        Receipt.Builder receipt = createReceipt(XFS)
                .addHolders(ReceiptHolder.newBuilder()
                        .setNode("eu-1-1")
                        .setRelease(issueCredential("eu-1-1").sign(release.toByteString())));

        assertThat(verifyDocument(StrictJson.encode(MoveJson.of(createMove(receipt))), "text")
                        .assertSuccess()
                        .output())
                .contains("the bytes were not overwritten on eu-1-1 (btrfs).");
        verifyDocument(StrictJson.encode(MoveJson.of(createMove(receipt.removeHolders(0)))), "text")
                .assertFailure("invalid_receipt", "a holder is missing");
    }

    @Test
    void refusesAnAuthorityThatContradictsTheDirectory() throws IOException {
        Path root = createClusterDirectory();
        Path file = Files.write(
                directory.resolve("move.json"), StrictJson.encode(MoveJson.of(createMove(createReceipt(XFS)))));

        CommandResult.runCommand("receipt", "verify", file, "--ca", caFile, "--dir", root)
                .assertFailure("invalid_receipt", "--ca is not the authority of eu in --dir");
    }

    /** Release 0.1.0 wrote the two files. */
    @Test
    void verifiesVersion1AndNamesWhatItDoesNotCover() throws IOException, URISyntaxException {
        Path moveFile = Path.of(getClass().getResource("move-version-1.json").toURI());
        caFile = moveFile.resolveSibling("ca-version-1.crt");

        JsonNode result = verifyDocument(Files.readAllBytes(moveFile), "json").parseOutput();
        assertThat(result.has("overwritten")).isFalse();
        assertThat(result.get("unsigned_fields")).hasToString("[\"destination_home\",\"started_at\",\"finished_at\"]");

        ObjectNode move = (ObjectNode) MAPPER.readTree(moveFile.toFile());
        verifyDocument(MAPPER.writeValueAsBytes(move.get("receipt")), "text").assertSuccess();
        verifyDocument(MAPPER.writeValueAsBytes(move.put("destination_jurisdiction", "us")), "text")
                .assertFailure("invalid_receipt", "field destination_jurisdiction");
    }

    @Test
    void verifiesWithDirectoryWhoseAuthoritiesAreOffline() throws IOException {
        Path root = createClusterDirectory();
        Path file = writeClusterReceipt(ClusterDirectory.open(root));
        Files.move(root.resolve("authorities"), directory.resolve("offline"));

        CommandResult.runCommand("receipt", "verify", file, "--dir", root, "--customer", "eu:ada")
                .assertSuccess();
    }

    @Test
    void verifiesReceiptOfDroppedAuthorityWhileAuthoritiesAreOffline() throws IOException {
        Path root = createClusterDirectory();
        ClusterDirectory cluster = ClusterDirectory.open(root);
        Path file = writeClusterReceipt(cluster);
        Path certFile = directory.resolve("next.pem");
        Path keyFile = directory.resolve("next.key");
        CertificateAuthority.create(cluster.topology().clusterId(), "eu").write(certFile, keyFile);
        CommandResult.runCommand("cert", "add-authority", "eu", certFile, keyFile, "--dir", root)
                .assertSuccess();
        CommandResult.runCommand("cert", "renew", "--dir", root).assertSuccess();
        CommandResult.runCommand("cert", "drop-authorities", "eu", "--dir", root)
                .assertSuccess();
        Files.move(root.resolve("authorities"), directory.resolve("offline"));

        CommandResult.runCommand("receipt", "verify", file, "--dir", root).assertSuccess();
    }

    /** Writes a receipt for {@code eu:ada} that the nodes of {@code cluster} have signed. */
    private Path writeClusterReceipt(ClusterDirectory cluster) throws IOException {
        String clusterId = cluster.topology().clusterId();
        String moveId =
                new Digester(NodeConfig.readClusterSecret(cluster.getSecretFile())).computeDigest("eu:ada") + "-1";
        Receipt.Builder receipt = createReceipt(XFS).setClusterId(clusterId).setMoveId(moveId);
        Credential signer = null;
        for (ReceiptHolder.Builder holder : receipt.getHoldersBuilderList()) {
            signer = cluster.readAuthority("eu")
                    .issueNodeCredential(
                            holder.getNode().substring(0, 4), holder.getNode(), List.of("localhost"), DEFAULT_VALIDITY);
            ErasureStatement statement =
                    ErasureStatement.parseFrom(holder.getStatement().getBody());
            holder.setStatement(signer.sign(statement.toBuilder()
                    .setClusterId(clusterId)
                    .setMoveId(moveId)
                    .build()
                    .toByteString()));
        }
        return Files.write(
                directory.resolve("receipt"),
                signer.sign(receipt.build().toByteString()).toByteArray());
    }

    private Path createClusterDirectory() throws IOException {
        Path topologyFile = Files.writeString(directory.resolve("topology.json"), """
                {"jurisdictions": [{"name": "eu", "regions": [
                  {"name": "eu-1", "nodes": [{"name": "eu-1-0", "host": "127.0.0.1", "port": 7100}]},
                  {"name": "eu-2", "nodes": [{"name": "eu-2-0", "host": "127.0.0.1", "port": 7200}]},
                  {"name": "eu-3", "nodes": [{"name": "eu-3-0", "host": "127.0.0.1", "port": 7300}]}]}]}
                """);
        Path root = directory.resolve("cluster");
        CommandResult.runCommand("init", "--topology", topologyFile, "--dir", root)
                .assertSuccess();
        return root;
    }

    private CommandResult verifyDocument(byte[] document, String format) throws IOException {
        Path file = Files.write(directory.resolve("receipt"), document);
        return CommandResult.runCommand("receipt", "verify", file, "--ca", caFile, "--output", format);
    }

    private static Move createMove(Receipt.Builder receipt) {
        return new Move(
                MOVE_ID,
                Move.State.DONE,
                Optional.of("us"),
                Optional.of("us-1"),
                List.of(),
                Optional.of(SignedReceipt.of(
                        issueCredential("eu-1-0").sign(receipt.build().toByteString()))),
                receipt.getStartedAtMillis(),
                receipt.getFinishedAtMillis());
    }

    private static Receipt.Builder createReceipt(Volume volume) {
        Receipt.Builder receipt = Receipt.newBuilder()
                .setFormatVersion(2)
                .setClusterId("test")
                .setMoveId(MOVE_ID)
                .setSourceJurisdiction("eu")
                .setDestinationJurisdiction("us")
                .setDestinationHome("us-1")
                .setStartedAtMillis(NOW_MILLIS - 3_000)
                .setFinishedAtMillis(NOW_MILLIS);
        for (String node : List.of("eu-1-0", "eu-2-0", "eu-3-0")) {
            ErasureStatement statement = ErasureStatement.newBuilder()
                    .setFormatVersion(2)
                    .setClusterId("test")
                    .setNode(node)
                    .setMoveId(MOVE_ID)
                    .setErasedAtMillis(NOW_MILLIS)
                    .setVolume(volume)
                    .build();
            receipt.addHolders(ReceiptHolder.newBuilder()
                    .setNode(node)
                    .setStatement(issueCredential(node).sign(statement.toByteString())));
        }
        return receipt;
    }

    private static Credential issueCredential(String node) {
        return AUTHORITY.issueNodeCredential(node.substring(0, 4), node, List.of("localhost"), DEFAULT_VALIDITY);
    }
}
