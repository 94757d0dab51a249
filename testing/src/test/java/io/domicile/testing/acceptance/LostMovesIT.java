package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.transfer.Retries;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.FeedEvent;
import io.domicile.client.FeedPage;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code eu}, which has an agent, recovers from copies that predate moves to and from {@code us}. It gets all audit logs. */
class LostMovesIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1,us=1");

    private static final String SECRET = "contract-text";

    private static RecoverySteps steps;

    /** A time of the backup that has all lost changes. */
    private static String lostTime;

    /** The output of {@code backup restore} during a move, and the state in which that move has ended. */
    private static String restoreOutput;

    private static String interruptedMoveState;

    @BeforeAll
    static void recoverFromCopies(@TempDir Path directory) throws IOException {
        CLUSTER.startAllNodes();
        CLUSTER.refreshStatus();
        CLUSTER.runLocal("add-backup", "eu");
        steps = new RecoverySteps(CLUSTER, directory);
        List.of("eu:payer", "eu:payee", "eu:restored", "us:held", "us:released").forEach(steps::openAccount);
        steps.runCommand("put us:held contract " + SECRET);
        steps.runCommand("customer hold add us:held case-17");
        steps.runCommand("customer hold add us:released case-18");
        steps.copyDisks("eu");

        steps.sendTransfer("eu:payer", "eu:payee");
        steps.createCurl("eu").moveCustomer("eu:payee", "us-1");
        steps.createCurl("us").moveCustomer("us:held", "eu-1");
        steps.createCurl("us").moveCustomer("us:released", "eu-1");
        restoreDuringMove();
        lostTime = steps.createRestorePoint();

        steps.installCopies("eu");
        steps.recoverEurope("--audit-logs=" + steps.collectAuditLogs());
        steps.createRestorePoint();
    }

    private static void restoreDuringMove() throws IOException {
        String time = steps.createRestorePoint();
        steps.runCommand("put eu:restored balance 5");
        Curl europe = steps.createCurl("eu");
        CLUSTER.runLocal("pause", "us");
        String moveId = europe.sendRequest("POST", "eu:restored/moves", "--data", Curl.formatHome("us-1"))
                .requireStatus(202)
                .getField("move_id");
        CommandResult restore = steps.tryCommand("backup restore eu:restored --region=eu-1 --yes --at=" + time);
        restoreOutput = restore.stdout() + restore.stderr();
        CLUSTER.runLocal("resume", "us");
        ClusterExtension.waitUntil("the end of move " + moveId, () -> {
            interruptedMoveState =
                    europe.sendRequest("GET", "eu:restored/moves/" + moveId).getField("state");
            return List.of("done", "aborted").contains(interruptedMoveState);
        });
    }

    /** The departure replaces the payee's unread part, so each cut must have the departure too. */
    @Test
    void feedHasNoCutWithHalfOfTransferToDepartedCustomer() {
        List.of("eu:feed-payer", "eu:feed-payee").forEach(steps::openAccount);
        try (DomicileClient client = CLUSTER.openClient("eu-1", "feed")) {
            BlockingClient reader = client.asBlocking();
            String cursor = Retries.sendRequest(() -> reader.openFeed(FeedStart.NOW, 1, GapPolicy.ACCEPT))
                    .getFirst();
            steps.sendTransfer("eu:feed-payer", "eu:feed-payee");
            steps.createCurl("eu").moveCustomer("eu:feed-payee", "us-1");
            List<FeedEvent> events = new ArrayList<>();
            FeedPage[] page = {new FeedPage(List.of(), cursor, 0, 0)};

            ClusterExtension.waitUntil("a cut", () -> {
                page[0] = Retries.sendRequest(() -> reader.readChanges(page[0].cursor()));
                events.addAll(page[0].events());
                return page[0].resolvedTime() > 0 && page[0].resolvedTime() >= page[0].startTime();
            });

            assertThat(events).filteredOn(FeedEvent.Change.class::isInstance).hasSize(1);
            assertThat(events)
                    .filteredOn(FeedEvent.Departure.class::isInstance)
                    .isNotEmpty()
                    .allMatch(departure -> departure.time() <= page[0].startTime());
        }
    }

    @Test
    void servesNoHalfTransferToDepartedCustomer() {
        assertThat(steps.isHalfTransferServed("eu:payer", "us", "eu:payee"))
                .as("the payer is served without the debit, and the payee with the credit")
                .isFalse();
    }

    @Test
    void keepsRecordsOfLostCustomerUnderHold() {
        String exportCommand = "backup export us:held --region=eu-1 --at=" + lostTime;
        assertThat(steps.runCommand(exportCommand)).contains(SECRET);
        steps.tryCommand("customer hold add us:held case-17 --region=eu-1");

        CommandResult erasure = steps.tryCommand("customer erase us:held --region=eu-1 --wait");

        String exported = steps.tryCommand(exportCommand).stdout();
        assertThat(exported).as("the export after %s", erasure).contains(SECRET);
    }

    @Test
    void erasesLostCustomerAfterRemovalOfHold() {
        assertThat(steps.tryCommand("customer erase us:released --region=eu-1").stderr())
                .contains("hold_active");

        steps.runCommand("customer hold remove us:released recovered --region=eu-1");

        steps.runCommand("customer erase us:released --region=eu-1 --wait");
    }

    @Test
    void quarantinesDepartedPartyOfPartialTransfer() {
        assertThat(steps.createCurl("us")
                        .sendRequest("GET", "eu:payee/records/balance")
                        .body())
                .contains("partial_transaction");
    }

    @Test
    void exportsLostWriteWithoutItsTime() {
        assertThat(steps.runCommand("backup export eu:payer --region=eu-1 --before-recovery"))
                .contains("\"value\":\"900\"");
    }

    @Test
    void restoreAbortsNoMoveSilently() {
        assertThat(restoreOutput).contains("move_in_progress", "move abort", "nothing was changed");
        assertThat(interruptedMoveState).isEqualTo("done");
    }

    @Test
    void servesCustomerWhoseMoveHasOverlappedRestore() {
        assertThat(steps.findBalance("us", "eu:restored")).contains(5L);
    }

    @Test
    void sourceExportsHistoryUntilDestinationHasBackupOfCustomerUnderHold() throws IOException {
        CLUSTER.runLocal("add-backup", "us");
        steps.openAccount("eu:held");
        steps.runCommand("put eu:held contract " + SECRET);
        String exportCommand = "backup export eu:held --region=eu-1 --at=" + steps.createRestorePoint();
        steps.runCommand("put eu:held contract amended");
        steps.createRestorePoint();
        steps.runCommand("customer hold add eu:held case-18 --blocks-move");
        assertThat(steps.tryCommand("customer move eu:held --home=us-1").stderr())
                .contains("hold_active");
        steps.runCommand("customer hold add eu:held case-18");
        CLUSTER.runLocal("kill", "us-backup-0");
        Curl europe = steps.createCurl("eu");

        String movePath = "eu:held/moves/"
                + europe.sendRequest("POST", "eu:held/moves", "--data", Curl.formatHome("us-1"))
                        .requireStatus(202)
                        .getField("move_id");

        ClusterExtension.waitUntil(
                "the move to wait only for the backup",
                () -> europe.sendRequest("GET", movePath)
                        .parseBody()
                        .path("waiting_for")
                        .toString()
                        .equals("[\"backup in us\"]"));
        steps.createRestorePoint();
        assertThat(steps.runCommand(exportCommand)).contains(SECRET);
        assertThat(steps.runCommand("backup export eu:held --region=eu-1 --departed"))
                .contains("amended");
        assertThat(steps.tryCommand("backup export eu:held --region=eu-1").stderr())
                .contains("us-backup-0 does not answer");
        assertThat(isInSourceBackup("amended")).isTrue();
        CLUSTER.runLocal("restart", "us-backup-0");
        ClusterExtension.waitUntil(
                "the end of the move",
                () -> europe.sendRequest("GET", movePath).getField("state").equals("done"));
        assertThat(steps.tryCommand(exportCommand).stdout()).isEmpty();
        assertThat(isInSourceBackup("amended")).isFalse();
        assertThat(steps.runCommand("customer hold list eu:held")).contains("case-18");
    }

    private static boolean isInSourceBackup(String text) throws IOException {
        String directory = CLUSTER.readStatus().at("/backups/0/directory").asText();
        return CommandResult.runCommand(List.of("grep", "-rqF", text, directory))
                        .exitCode()
                == 0;
    }
}
