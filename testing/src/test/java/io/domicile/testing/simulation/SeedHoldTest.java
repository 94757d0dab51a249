package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.HoldState;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionAudit;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The agent has a header that is later than a legal hold, and may lack the list with that hold. */
class SeedHoldTest {
    @Test
    void keepsHoldFromQuarantineBetweenReleaseAndSnapshot() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            putHold(script, "first");
            backups.restoreJurisdiction(EU, backups.waitForRestorePoint(EU));
            long time = backups.waitForRestorePoint(EU);
            agent.stop(false);
            writeSeveralPages(script);
            sendRequest(
                    script,
                    script.customer
                            .createRequest()
                            .setTransactionAudit(TransactionAudit.newBuilder().setQuarantine(true)));
            putAuditedHold(script, "second");
            script.runForMillis(1_000);
            // The release follows the first page of a window, so the snapshot is in the next window.
            agent.holdsPagesWithEvents = true;
            agent.start();
            script.waitUntil(() -> !agent.heldPages.isEmpty());
            sendRequest(script, script.customer.createRequest().setReleaseCustomer(Empty.getDefaultInstance()));
            stallFeedAfter(
                    backups,
                    page -> page.getEventsList().stream()
                            .anyMatch(event -> event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT));
            agent.holdsPagesWithEvents = false;
            agent.heldPages.forEach(Runnable::run);
            script.waitUntil(() -> isFeedStalled(backups));
            // The agent saves its position.
            script.runForMillis(3_000);

            backups.restoreJurisdiction(EU, time);

            assertThat(listHoldNames(script)).contains("first").hasSize(2);
        });
    }

    /** A page has the present header, even if its changes end earlier. */
    @Test
    void keepsAuditedHoldAfterLastReadChange() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            putHold(script, "first");
            long time = backups.waitForRestorePoint(EU);
            backups.getAgent(EU).stop(false);
            writeSeveralPages(script);
            putAuditedHold(script, "second");
            stallFeedAfter(backups, _ -> true);
            backups.getAgent(EU).start();
            script.waitUntil(() -> isFeedStalled(backups));

            backups.restoreJurisdiction(EU, time);
            assertThat(listHoldNames(script)).contains("first").hasSize(2);
        });
    }

    @Test
    void addsNoHoldToCompleteList() {
        BackupScript.run(backups -> {
            putHold(backups.script, "first");
            putHold(backups.script, "second");

            backups.restoreJurisdiction(EU, backups.waitForRestorePoint(EU));

            assertThat(listHoldNames(backups.script)).containsExactly("first", "second");
        });
    }

    /** The feed of the customer's partition stops after the first page that has the customer's header and matches {@code filter}. */
    private static void stallFeedAfter(BackupScript backups, Predicate<ChangePage> filter) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        Digest digest = backups.script.customer.digest();
        agent.pageEditor = page -> {
            if (filter.test(page)
                    && page.getHeadersList().stream().anyMatch(entry -> entry.getDigestHigh() == digest.high())) {
                agent.stalledPartition =
                        backups.script.cluster.maps.getTopology().getPartition(digest);
            }
            return page;
        };
    }

    private static boolean isFeedStalled(BackupScript backups) {
        return backups.getAgent(EU).stalledPartition >= 0;
    }

    private static void writeSeveralPages(FaultScript script) {
        for (int index = 0; index < 30; index++) {
            script.write(EU, "key" + index, "v".repeat(40_000));
        }
    }

    private static void putAuditedHold(FaultScript script, String name) {
        script.cluster.getRecoveryOperator(EU).holdStates.put(script.customer.digest(), putHold(script, name));
    }

    private static HoldState putHold(FaultScript script, String name) {
        return sendRequest(
                        script,
                        script.customer
                                .createRequest()
                                .setPutHold(LegalHold.newBuilder().setName(name)))
                .getPlacement()
                .getHolds();
    }

    private static List<String> listHoldNames(FaultScript script) {
        return sendRequest(script, script.customer.createRequest().setListHolds(Empty.getDefaultInstance()))
                .getHoldList()
                .getHoldsList()
                .stream()
                .map(LegalHold::getName)
                .toList();
    }

    private static Response sendRequest(FaultScript script, Request.Builder request) {
        Response response = script.await(script.startUnrecordedCall(request.build()));
        assertThat(response).matches(answer -> !answer.hasFailure());
        return response;
    }
}
