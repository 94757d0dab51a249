package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests that wait for a purge or for expiry hold up nothing else. */
class RetentionBystanderTest {
    private static final int SCAN_COUNT = 200;

    @Test
    void purgeOfPayeeDoesNotLockItsPayer() {
        // The rewrite waits for a checkpoint after every few records.
        TransferScript.run(FaultScript.createSettings(1_000, 2_000), transfers -> {
            FaultScript script = transfers.script;
            ExpirySteps.putRecords(script, 3, "v".repeat(500), /* deadlineMillis= */ 0);
            PurgeAndHoldTest.startPurge(script);
            script.waitUntil(() -> script.sumCounters(EU, "customers_purged") == 1);
            script.runForMillis(100);
            CompletableFuture<Outcome<TransactionResult>> payment =
                    TransferScript.startPayment(transfers.coordinator, transfers.payer, transfers.payee, 10, "key");
            script.waitUntil(() -> script.sumCounters(EU, "intents_prepared") == 1);
            script.runForMillis(Limits.MIN_INTENT_TIMEOUT_MILLIS + 200);

            assertThat(payment).isNotDone();
            assertThat(transfers.getHeader(transfers.payer).getWork().hasIntent())
                    .isFalse();
            assertThat(transfers.await(payment).failure()).isNull();
            transfers.assertPaid(10);
        });
    }

    /** A scan reads when it arrives, when it first resumes, and a few times to pass the deletion markers. */
    @Test
    void waitingScansDoNotRepeatEachOthersReads() {
        long extraReadCount = countReadsDuringExpiry(1 + SCAN_COUNT) - countReadsDuringExpiry(1);
        assertThat(extraReadCount).isLessThan(10L * SCAN_COUNT);
    }

    private static long countReadsDuringExpiry(int scanCount) {
        long[] readCount = {0};
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            ExpirySteps.putRecords(script, 150, "value", ExpirySteps.getWallMillis(script) + 8_000);
            script.waitUntil(() -> script.sumCounters(EU, "records_expired") > 0);
            long initialReadCount = countReads(leader);

            List<CompletableFuture<Response>> scans = Stream.generate(
                            () -> script.askNode(leader, ExpirySteps.createScan(script, "token")))
                    .limit(scanCount)
                    .toList();

            assertThat(scans).allMatch(scan -> script.await(scan).hasScan());
            readCount[0] = countReads(leader) - initialReadCount;
        });
        return readCount[0];
    }

    private static long countReads(SimulatedNode node) {
        RecordStore.CacheCounts counts = node.findShard(0).store.getCacheCounts();
        return counts.hitCount() + counts.missCount();
    }
}
