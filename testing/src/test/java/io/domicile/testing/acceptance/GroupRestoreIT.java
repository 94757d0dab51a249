package io.domicile.testing.acceptance;

import static io.domicile.testing.acceptance.RecoverySteps.INITIAL_BALANCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.TransactionAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One {@code backup restore} of all customers of a transfer. Each test has its own customers. */
class GroupRestoreIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static RecoverySteps steps;

    @BeforeAll
    static void addAgent(@TempDir Path directory) throws IOException {
        CLUSTER.startAllNodes();
        CLUSTER.refreshStatus();
        CLUSTER.runLocal("add-backup", "eu");
        steps = new RecoverySteps(CLUSTER, directory);
    }

    /** The shop has more payers than one link of a restore names, and than the command restores at a time. */
    @Test
    void servesNoHalfTransferWhileCommandRuns() throws IOException {
        List<String> payerIds =
                IntStream.range(0, 70).mapToObj(index -> "eu:buyer-" + index).toList();
        payerIds.forEach(steps::openAccount);
        steps.openAccount("eu:shop");
        String time = steps.createRestorePoint();
        payerIds.forEach(id -> steps.sendTransfer(id, "eu:shop"));
        Path idFile = Files.writeString(steps.directory().resolve("ids"), String.join("\n", payerIds) + "\neu:shop\n");

        CompletableFuture<String> restore = CompletableFuture.supplyAsync(
                () -> steps.runCommand("backup restore --yes --customers-from=%s --at=%s".formatted(idFile, time)));

        while (!restore.isDone()) {
            if (steps.findBalance("eu", payerIds.getFirst()).equals(Optional.of(INITIAL_BALANCE))) {
                assertThat(steps.findBalance("eu", "eu:shop"))
                        .as("the shop's balance once a restored payer is served")
                        .isIn(Optional.empty(), Optional.of(INITIAL_BALANCE));
            }
        }
        assertThat(restore.join()).doesNotContain("unfinished");
        assertThat(steps.findBalance("eu", "eu:shop")).contains(INITIAL_BALANCE);
        assertThat(payerIds)
                .allSatisfy(id -> assertThat(steps.findBalance("eu", id)).contains(INITIAL_BALANCE));
    }

    @Test
    void undoesPaymentToCustomerCreatedAfterRestoreTime() throws IOException {
        steps.openAccount("eu:sender");
        String time = steps.createRestorePoint();
        steps.runCommand("customer create eu:new");
        steps.sendTransfer("eu:sender", "eu:new");

        assertThat(steps.tryCommand("backup restore eu:sender --yes --at=" + time)
                        .stderr())
                .contains("condition_failed", "with eu:new");
        steps.runCommand("backup restore eu:sender eu:new --yes --at=" + time);

        assertThat(steps.findBalance("eu", "eu:sender")).contains(INITIAL_BALANCE);
        assertThat(steps.tryCommand("get eu:new balance").stderr()).contains("record_not_found");
        assertThat(steps.tryCommand("backup export eu:new --at=" + time).stderr())
                .contains("lacks the customer at that time");
    }

    @Test
    void repeatContinuesFromRecordsOfInterruptedCommand() throws IOException {
        List.of("eu:payer", "eu:payee").forEach(steps::openAccount);
        steps.runCommand("customer hold add eu:payer case-17");
        String time = steps.createRestorePoint();
        long restoredVersion = readVersion("eu:payer");
        steps.sendTransfer("eu:payer", "eu:payee");
        String laterTime = steps.createRestorePoint();
        startRestore("eu:payer", restoredVersion);

        CommandResult partialRepeat = steps.tryCommand("backup restore eu:payer --yes --at=" + time);

        assertThat(partialRepeat.stderr()).contains("condition_failed", "with eu:payee");
        assertThat(steps.tryCommand("backup restore eu:payer --yes --at=" + laterTime)
                        .stderr())
                .contains("has another time");
        assertThat(steps.findBalance("eu", "eu:payer")).isEmpty();

        JsonNode repeat = CLUSTER.runForJson("backup", "restore", "eu:payer", "eu:payee", "--yes", "--at=" + time);

        assertThat(repeat.required("customers"))
                .as("no customer is unreadable, which could lose idempotency keys")
                .allMatch(customer -> customer.hasNonNull("version"));
        assertThat(List.of("eu:payer", "eu:payee"))
                .allSatisfy(id -> assertThat(steps.findBalance("eu", id)).contains(INITIAL_BALANCE));
        assertThat(steps.runCommand("customer hold list eu:payer")).contains("case-17");

        assertThat(steps.tryCommand("backup restore eu:payer --yes --at=" + laterTime)
                        .stderr())
                .contains("with eu:payee");
        steps.runCommand("backup restore eu:payer eu:payee --yes --at=" + laterTime);
        assertThat(steps.findBalance("eu", "eu:payer")).contains(INITIAL_BALANCE - 100);
        assertThat(steps.findBalance("eu", "eu:payee")).contains(INITIAL_BALANCE + 100);
    }

    @Test
    void repeatReportsCustomerWhoStaysQuarantined() throws IOException {
        steps.openAccount("eu:marked");
        String time = steps.createRestorePoint();
        startRestore("eu:marked", readVersion("eu:marked"));
        Digest digest = steps.computeDigest("eu:marked");
        try (DomicileClient client = CLUSTER.openClient("eu-1", "admin")) {
            Request.Builder mark = Request.newBuilder()
                    .setDigestHigh(digest.high())
                    .setDigestLow(digest.low())
                    .setIssuer("eu")
                    .setTransactionAudit(TransactionAudit.newBuilder().setQuarantine(true));
            OperatorCalls.sendRequest(client, mark.build()).join();
        }

        CommandResult repeat = steps.tryCommand("backup restore eu:marked --yes --at=" + time);

        assertThat(repeat.stderr()).contains("its records are restored", "partial_transaction");
        steps.runCommand("customer release eu:marked --yes");
        assertThat(steps.findBalance("eu", "eu:marked")).contains(INITIAL_BALANCE);
    }

    private static long readVersion(String customerId) {
        try (DomicileClient client = CLUSTER.openClient("eu-1", "admin")) {
            Scan scan = Scan.newBuilder().setExportCursor(ByteString.EMPTY).build();
            return OperatorCalls.readExportPage(client.asBlocking(), customerId, scan)
                    .getVersion();
        }
    }

    /** Sends what the command sends for a customer before it has restored the others. */
    private static void startRestore(String customerId, long restoredVersion) {
        RestoreRecords part = RestoreRecords.newBuilder()
                .setCustomerId(customerId)
                .setExpectedVersion(readVersion(customerId))
                .setRestoredVersion(restoredVersion)
                .setCommandNonce(1)
                .setHasMore(true)
                .addOperations(Operation.newBuilder()
                        .setType(OperationType.OPERATION_TYPE_PUT)
                        .setKey(ByteString.copyFromUtf8("balance"))
                        .setValue(ByteString.copyFromUtf8(Long.toString(INITIAL_BALANCE))))
                .build();
        try (DomicileClient client = CLUSTER.openClient("eu-1", "admin")) {
            OperatorCalls.restoreRecords(client.asBlocking(), part);
        }
    }
}
