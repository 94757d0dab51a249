package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.PlacementOptions;
import io.domicile.client.RequestOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One jurisdiction with an agent recovers from copies, with all receipts and audit logs. Each test has its own customers. */
class LostHistoryIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final String SECRET = "passport-number";

    private static RecoverySteps steps;

    /** A time of the backup that has all lost changes. */
    private static String lostTime;

    @BeforeAll
    static void recoverFromCopies(@TempDir Path directory) throws IOException {
        CLUSTER.startAllNodes();
        CLUSTER.refreshStatus();
        CLUSTER.runLocal("add-backup", "eu");
        steps = new RecoverySteps(CLUSTER, directory);
        List.of("eu:held", "eu:purged", "eu:kept-payer").forEach(steps::openAccount);
        steps.runCommand("put eu:purged passport " + SECRET);
        steps.copyDisks("eu");

        steps.runCommand("customer hold add eu:held case-17");
        steps.runCommand("delete eu:purged passport");
        Path receipt = directory.resolve("receipt.json");
        steps.runCommand("customer purge eu:purged --yes --receipt=" + receipt);
        List.of("eu:forgotten-restored", "eu:forgotten-erased").forEach(steps::openAccount);
        steps.runCommand("put eu:forgotten-erased passport " + SECRET);
        steps.openAccount("eu:forgotten-payee");
        steps.sendTransfer("eu:kept-payer", "eu:forgotten-payee");
        steps.sendPayment("eu:kept-payer").requireStatus(200);
        lostTime = steps.createRestorePoint();

        steps.installCopies("eu");
        steps.recoverEurope(
                "--highest-recovery=0 --receipts=%s --audit-logs=%s".formatted(receipt, steps.collectAuditLogs()));
        steps.createRestorePoint();
    }

    @Test
    void refusesErasureUnderLostHold() {
        CommandResult erasure = steps.tryCommand("customer erase eu:held");

        assertThat(erasure.stderr()).contains("hold_active");
    }

    @Test
    void servesNoPurgedValue() {
        Curl.Response read = steps.createCurl("eu").sendRequest("GET", "eu:purged/records/passport");

        assertThat(read.body()).doesNotContain(SECRET).contains("purge");
    }

    @Test
    void restoresCustomerWhoseCreationIsLost() {
        assertThat(steps.runCommand("backup export eu:forgotten-restored --at=" + lostTime))
                .contains("balance");

        CommandResult restore = steps.tryCommand("backup restore eu:forgotten-restored --yes --at=" + lostTime);

        Optional<Long> balance = steps.findBalance("eu", "eu:forgotten-restored");
        assertThat(balance).as("the balance after %s", restore).contains(RecoverySteps.INITIAL_BALANCE);
    }

    @Test
    void restoresLostCustomerAndCounterpartOnlyToTimeThatHasBothParts() throws IOException {
        String command = "backup restore eu:kept-payer eu:forgotten-payee --yes --at=";

        assertThat(steps.tryCommand(command + steps.createRestorePoint()).stderr())
                .contains("use another time", "nothing was changed");

        steps.runCommand(command + lostTime);
        assertThat(steps.findBalance("eu", "eu:kept-payer")).contains(800L);
        assertThat(steps.findBalance("eu", "eu:forgotten-payee")).contains(1_100L);
    }

    @Test
    void erasesBackupOfCustomerWhoseCreationIsLost() {
        String exportCommand = "backup export eu:forgotten-erased --at=" + lostTime;
        assertThat(steps.runCommand(exportCommand)).contains(SECRET);

        CommandResult erasure = steps.tryCommand("customer erase eu:forgotten-erased --wait");

        String exported = steps.tryCommand(exportCommand).stdout();
        assertThat(exported).as("the export after %s", erasure).doesNotContain(SECRET);
        assertThat(steps.tryCommand("customer erase eu:never-created").stderr()).contains("customer_not_found");
    }

    @Test
    void restoreOfOnePartyNamesTheOther() throws IOException {
        List.of("eu:payer", "eu:payee").forEach(steps::openAccount);
        String time = steps.createRestorePoint();
        steps.sendTransfer("eu:payer", "eu:payee");
        steps.createRestorePoint();

        CommandResult restore = steps.tryCommand("backup restore eu:payee --yes --at=" + time);

        assertThat(restore.stderr()).contains("condition_failed", "with eu:payer", "nothing was changed");
        assertThat(steps.isHalfTransferServed("eu:payer", "eu", "eu:payee")).isFalse();
        assertThat(steps.runCommand("backup restore eu:payee --yes --accept-partial-transactions --at=" + time))
                .contains("with eu:payer");
        steps.runCommand("backup restore eu:payer --yes --at=" + time);
        assertThat(List.of("eu:payer", "eu:payee"))
                .allSatisfy(id -> assertThat(steps.findBalance("eu", id)).contains(RecoverySteps.INITIAL_BALANCE));
    }

    /** This is also the only way to keep the records of a customer who is quarantined as {@code ambiguous_erasure}. */
    @Test
    void exportAndImportKeepIdempotencyKeys() throws IOException {
        steps.openAccount("eu:exported");
        steps.sendPayment("eu:exported").requireStatus(200);
        Path file = Files.writeString(
                steps.directory().resolve("renamed.jsonl"),
                steps.runCommand("export eu:exported").replace("eu:exported", "eu:imported"));
        steps.runCommand("import " + file);
        assertThat(steps.findBalance("eu", "eu:imported")).contains(900L);

        assertThat(steps.sendPaymentOnce("eu:imported").requireStatus(504).getField("detail"))
                .contains("before an export");

        assertThat(steps.findBalance("eu", "eu:imported"))
                .as("the balance after the retry")
                .contains(900L);
    }

    /** Two keys start like those of role {@code operator}, and two have the shape of a marker. */
    @ParameterizedTest
    @ValueSource(strings = {"export", "backup export"})
    void exportKeepsBinaryIdempotencyKeys(String exportCommand) throws IOException {
        String prefix = "eu:" + exportCommand.replace(' ', '-');
        String source = prefix + "-source";
        String target = prefix + "-target";
        String payee = prefix + "-payee";
        List<String> keyPrefixes = List.of("9c07e1d4", "ff07e1d4", "00000000" + "ab".repeat(15));
        List.of(source, target, payee).forEach(steps::openAccount);
        try (DomicileClient client = CLUSTER.openClient("eu-1", "admin")) {
            BlockingClient admin = client.asBlocking();
            BiConsumer<String, String> sendWrite = (customerId, keyPrefix) ->
                    admin.transact(customerId, List.of(Operation.add("balance", -1)), createKey(keyPrefix + "01"));
            BiConsumer<String, String> sendTransfer = (customerId, keyPrefix) -> admin.transactAcross(
                    List.of(
                            Part.of(customerId, Operation.add("balance", -1)),
                            Part.of(payee, Operation.add("balance", 1))),
                    createKey(keyPrefix + "02"));
            keyPrefixes.forEach(keyPrefix -> sendWrite.andThen(sendTransfer).accept(source, keyPrefix));
            admin.rehome(source, "eu-1", false, RequestOptions.withIdempotencyKey("accepted"));
            assertThatThrownBy(() -> admin.rehome(
                            source,
                            "eu-1",
                            false,
                            PlacementOptions.withIdempotencyKey("declined").withExpectedEpoch(1_000)))
                    .hasMessageStartingWith("condition_failed");
            steps.createRestorePoint();
            String exported = steps.runCommand(exportCommand + " " + source);
            Path file = Files.writeString(steps.directory().resolve("binary.jsonl"), exported.replace(source, target));

            steps.runCommand("import --overwrite " + file);

            for (String keyPrefix : keyPrefixes) {
                assertThatThrownBy(() -> sendWrite.accept(target, keyPrefix)).hasMessageContaining("before an export");
                assertThatThrownBy(() -> sendTransfer.accept(target, keyPrefix))
                        .hasMessageContaining("before an export");
            }
            assertThat(steps.findBalance("eu", target)).contains(RecoverySteps.INITIAL_BALANCE - 6);
            assertThat(exported)
                    .as("the export, which omits markers and the keys of re-homes")
                    .containsPattern("\"idempotency_keys_base64\":\\[[^,]+,[^,]+,[^,]+]")
                    .containsPattern("\"single_customer_keys_base64\":\\[[^,]+,[^,]+,[^,]+]")
                    .doesNotContain("\"idempotency_keys\"");
        }
    }

    private static RequestOptions createKey(String hexKey) {
        return new RequestOptions.Values(Contents.copyOf(HexFormat.of().parseHex(hexKey)), /* quorumRead= */ false);
    }

    @Test
    void backupExportAndImportKeepIdempotencyKeys() throws IOException {
        steps.openAccount("eu:backed-up");
        steps.sendPayment("eu:backed-up").requireStatus(200);
        steps.createRestorePoint();
        Path file = Files.writeString(
                steps.directory().resolve("renamed-backup.jsonl"),
                steps.runCommand("backup export eu:backed-up").replace("eu:backed-up", "eu:from-backup"));
        steps.runCommand("import " + file);

        assertThat(steps.sendPaymentOnce("eu:from-backup").requireStatus(504).getField("detail"))
                .contains("before an export");

        assertThat(steps.findBalance("eu", "eu:from-backup")).contains(900L);
    }
}
