package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalStatus;
import io.domicile.cli.local.ProcessState;
import io.domicile.client.Move;
import io.domicile.client.SignedReceipt;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.testing.harness.RunLog.Check;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants a violation of each check on files, traffic and moves, next to the closest legal case. */
class ResidencyChecksTest {
    private static final int CUSTOMER = 3;
    private static final Marker MARKER = new Marker(CUSTOMER, Marker.Field.VALUE);
    private static final String MOVE_ID = "0".repeat(32) + "-1";
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.create("test", "eu");

    @TempDir
    private Path root;

    private final RunLog log = new RunLog(_ -> {});
    private final AllowedSets allowedSets = new AllowedSets();
    private final TrafficChecker trafficChecker = new TrafficChecker(allowedSets, log);
    private final List<LocalStatus.Node> nodes = new ArrayList<>();
    private final FileChecker fileChecker = new FileChecker(allowedSets, log);
    private final MoveChecker moveChecker =
            new MoveChecker(Map.of("eu", AUTHORITY.getCertificate()), allowedSets, fileChecker, log);
    private AllowedSets.Grant destinationGrant;

    @BeforeEach
    void startMoveFromEuToUs() throws IOException {
        for (String region : List.of("eu-1", "eu-2", "us-1", "br-1")) {
            Path directory = root.resolve(region);
            Path dataDirectory = Files.createDirectories(directory.resolve("data"));
            nodes.add(new LocalStatus.Node(
                    region,
                    region.substring(0, 2),
                    region,
                    ProcessState.DOWN,
                    null,
                    1,
                    "",
                    "",
                    directory,
                    dataDirectory));
        }
        nodes.forEach(fileChecker::addNode);
        allowedSets.openGrant(CUSTOMER, "eu");
        destinationGrant = allowedSets.openGrant(CUSTOMER, "us");
    }

    @Test
    void reportsCopyInThirdJurisdictionOnly() throws IOException {
        plantMarker("eu-1/data/segment");
        plantMarker("us-1/data/segment");
        List.of("eu", "us", "br").forEach(fileChecker::checkJurisdiction);
        assertViolations();

        plantMarker("br-1/data/segment");
        fileChecker.checkJurisdiction("br");
        assertViolations(Check.FILE_RESIDENCY);
    }

    @Test
    void reportsCopyInSourceAtDone() throws IOException {
        plantMarker("eu-2/data/segment");
        moveChecker.checkFinishedMove(createMove(Move.State.DONE, signReceipt(MOVE_ID, 3)), "eu", destinationGrant);
        assertViolations(Check.FILE_RESIDENCY);
    }

    @Test
    void acceptsCopyInSourceAtDoneWhileCustomerMovesBack() throws IOException {
        plantMarker("eu-2/data/segment");
        allowedSets.openGrant(CUSTOMER, "eu");
        moveChecker.checkFinishedMove(createMove(Move.State.DONE, signReceipt(MOVE_ID, 3)), "eu", destinationGrant);
        assertViolations();
    }

    @Test
    void reportsCopyOfEarlierMoveAtDone() throws IOException {
        plantMarker("eu-2/data/segment");
        allowedSets.closeEarlierGrants(allowedSets.openGrant(CUSTOMER, "br"));
        fileChecker.checkJurisdiction("eu");
        assertViolations(Check.FILE_RESIDENCY);
    }

    @Test
    void reportsCopyInDestinationAtAborted() throws IOException {
        plantMarker("us-1/data/segment");
        moveChecker.checkFinishedMove(createMove(Move.State.ABORTED, Optional.empty()), "eu", destinationGrant);
        assertViolations(Check.FILE_RESIDENCY);
    }

    @Test
    void reportsMarkerInLogOfAllowedJurisdiction() throws IOException {
        plantMarker("eu-1/server.log");
        fileChecker.checkJurisdiction("eu");
        assertViolations(Check.LOG_CONTENTS);
    }

    @Test
    void reportsRestoredCopyThatOutlivesRecovery() throws IOException {
        allowedSets.closeEarlierGrants(destinationGrant);
        plantMarker("eu-1/data/segment");
        LocalStatus.Node node = nodes.getFirst();
        fileChecker.exemptRestoredCustomers(node, node.dataDirectory());
        fileChecker.checkJurisdiction("eu");
        assertViolations();

        fileChecker.endExemption(node, Duration.ZERO);
        assertViolations(Check.FILE_RESIDENCY);
    }

    @Test
    void reportsCustomerStoredInOneRegion() throws IOException {
        plantMarker("eu-1/data/segment");
        plantMarker("eu-2/data/segment");
        fileChecker.checkJurisdiction("eu");
        fileChecker.checkDurability(CUSTOMER, "eu");
        assertViolations();

        Files.delete(root.resolve("eu-2/data/segment"));
        fileChecker.checkJurisdiction("eu");
        fileChecker.checkDurability(CUSTOMER, "eu");
        assertViolations(Check.DURABILITY);
    }

    @Test
    void reportsTrafficToThirdJurisdictionOnly() {
        Identity sender = createIdentity("eu-1", Role.NODE);
        trafficChecker.receiveMarker(sender, createIdentity("us-1", Role.NODE), MARKER, System.nanoTime());
        assertViolations();

        trafficChecker.receiveMarker(sender, createIdentity("br-1", Role.NODE), MARKER, System.nanoTime());
        assertViolations(Check.TRAFFIC_RESIDENCY);
    }

    @Test
    void reportsChunkThatArrivesAfterAborted() {
        long sentNanos = System.nanoTime();
        allowedSets.closeGrant(destinationGrant);
        trafficChecker.receiveMarker(
                createIdentity("eu-1", Role.NODE), createIdentity("us-1", Role.NODE), MARKER, sentNanos);
        assertViolations(Check.TRAFFIC_RESIDENCY);
    }

    @Test
    void reportsClientRequestOnlyIfSentAfterDone() {
        Identity client = createIdentity("eu-1", Role.APP);
        Identity node = createIdentity("eu-1", Role.NODE);
        long sentNanos = System.nanoTime();
        allowedSets.closeEarlierGrants(destinationGrant);
        trafficChecker.receiveMarker(client, node, MARKER, sentNanos);
        assertViolations();

        trafficChecker.receiveMarker(client, node, MARKER, System.nanoTime());
        assertViolations(Check.TRAFFIC_RESIDENCY);
    }

    @Test
    void exemptsPausedGatewayButNotItsNode() {
        Identity node = createIdentity("eu-2", Role.NODE);
        trafficChecker.recordPause("eu-1-0");
        allowedSets.closeEarlierGrants(destinationGrant);
        trafficChecker.receiveMarker(createIdentity("eu-1", Role.APP), node, MARKER, System.nanoTime());
        assertViolations();

        trafficChecker.receiveMarker(createIdentity("eu-1", Role.NODE), node, MARKER, System.nanoTime());
        trafficChecker.recordResume("eu-1-0");
        long laterNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
        trafficChecker.receiveMarker(createIdentity("eu-1", Role.APP), node, MARKER, laterNanos);
        assertViolations(Check.TRAFFIC_RESIDENCY, Check.TRAFFIC_RESIDENCY);
    }

    @Test
    void reportsAllowedMarkerOnDrainedNode() throws IOException {
        fileChecker.checkDrainedNode(nodes.getFirst());
        assertViolations();

        plantMarker("eu-1/data/segment");
        fileChecker.checkDrainedNode(nodes.getFirst());
        assertViolations(Check.DRAINED_NODE);
    }

    @Test
    void reportsMissingIncompleteAndForeignReceipts() {
        for (Optional<Signed> receipt :
                List.of(Optional.<Signed>empty(), signReceipt(MOVE_ID, 2), signReceipt("0".repeat(32) + "-2", 3))) {
            moveChecker.checkFinishedMove(createMove(Move.State.DONE, receipt), "eu", destinationGrant);
        }
        assertViolations(Check.RECEIPT, Check.RECEIPT, Check.RECEIPT);
    }

    @Test
    void reportsChangedDecision() {
        moveChecker.checkTransition(Move.State.CUTTING_OVER, createMove(Move.State.COPYING, Optional.empty()));
        moveChecker.checkTransition(Move.State.ABORTING, createMove(Move.State.ABORTED, Optional.empty()));
        assertViolations();

        moveChecker.checkTransition(Move.State.ERASING, createMove(Move.State.ABORTED, Optional.empty()));
        moveChecker.checkTransition(Move.State.ABORTING, createMove(Move.State.COPYING, Optional.empty()));
        assertViolations(Check.MOVE_STATE, Check.MOVE_STATE);
    }

    private void assertViolations(Check... expectedChecks) {
        assertThat(log.listViolations()).extracting(RunLog.Violation::check).containsExactly(expectedChecks);
    }

    private void plantMarker(String relativePath) throws IOException {
        Files.writeString(root.resolve(relativePath), "before" + MARKER.getText() + "after");
    }

    private static Identity createIdentity(String region, Role role) {
        return new Identity("test", region.substring(0, 2), region, role, region + "-0");
    }

    private static Move createMove(Move.State state, Optional<Signed> receipt) {
        return new Move(
                MOVE_ID,
                state,
                Optional.of("us"),
                Optional.of("us-1"),
                List.of(),
                receipt.map(SignedReceipt::of),
                0,
                0);
    }

    private static Optional<Signed> signReceipt(String moveId, int holderCount) {
        Receipt.Builder receipt = Receipt.newBuilder()
                .setFormatVersion(1)
                .setClusterId("test")
                .setMoveId(moveId)
                .setSourceJurisdiction("eu");
        for (int index = 1; index <= holderCount; index++) {
            String region = "eu-" + index;
            Credential credential = issueCredential(region);
            ErasureStatement statement = ErasureStatement.newBuilder()
                    .setFormatVersion(1)
                    .setClusterId("test")
                    .setMoveId(moveId)
                    .setNode(region + "-0")
                    .setErasedAtMillis(System.currentTimeMillis())
                    .build();
            receipt.addHolders(ReceiptHolder.newBuilder()
                    .setNode(region + "-0")
                    .setStatement(credential.sign(statement.toByteString())));
        }
        return Optional.of(issueCredential("eu-1").sign(receipt.build().toByteString()));
    }

    private static Credential issueCredential(String region) {
        return AUTHORITY.issueNodeCredential(region, region + "-0", List.of("127.0.0.1"), Duration.ofDays(1));
    }
}
