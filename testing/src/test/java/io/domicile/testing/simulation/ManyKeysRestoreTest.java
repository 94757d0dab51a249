package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.DamageRepairTest.createKeyedRead;
import static io.domicile.testing.simulation.DamageRepairTest.createRestore;
import static io.domicile.testing.simulation.DamageRepairTest.damageValue;
import static io.domicile.testing.simulation.DamageRepairTest.sendWrite;
import static io.domicile.testing.simulation.DamageRepairTest.storeValue;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.transfer.ResultResender;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.testing.KnownBugException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a damaged customer whose stored results exceed one change. */
class ManyKeysRestoreTest {
    @Test
    void restoreKeepsKeysOfOldestSmallResults() {
        assertThat(restoreManySmallResults(10_000, "key-", /* exceedsLimit= */ false, DamageRepairTest::createRestore))
                .isFalse();
    }

    @Test
    void restoreNeedsConsentToDropOldestKeys() {
        restoreLongKeys(script -> acceptLoss(script, "exceed 8388608 bytes"));
    }

    @Test
    void restoreKeepsOldestOfManyKeys() {
        assertThat(restoreLongKeys(script -> {
                    Request.Builder lastPart = createRestore(script);
                    lastPart.getRestoreRecordsBuilder()
                            .setPreviousEpoch(resendResults(script, /* isInterrupted= */ false));
                    return lastPart;
                }))
                .isFalse();
    }

    /** Only the promise fails: the repeated restore does report the loss. */
    @Test
    @ExpectedToFail(
            value = "Only the interrupted command had the keys above 8 MiB",
            withExceptions = KnownBugException.class)
    void repeatOfInterruptedRestoreKeepsOldestOfManyKeys() {
        boolean isRepeated = restoreLongKeys(script -> {
            resendResults(script, /* isInterrupted= */ true);
            return acceptLoss(script, "an interrupted restore has dropped idempotency keys");
        });

        KnownBugException.throwIf(isRepeated, "the repeat of the oldest write has taken effect again");
    }

    /** Returns a restore that accepts lost keys, after one without that has failed with {@code expectedCause}. */
    private static Request.Builder acceptLoss(FaultScript script, String expectedCause) {
        Request.Builder restore = createRestore(script);
        assertThat(sendWrite(script, restore.build()).getFailure().getDetail()).contains(expectedCause);
        restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
        return restore;
    }

    /** Sends the parts with which the command line starts a restore, or only the first, and returns the last epoch. */
    private static long resendResults(FaultScript script, boolean isInterrupted) {
        assertThat(sendWrite(script, createRestore(script).build()).getFailure())
                .matches(Failure::getCanListResults);
        Function<RestoreRecords, Response> sender = part -> sendWrite(
                script, script.customer.createRequest().setRestoreRecords(part).build());
        long[] epoch = {0};
        Consumer<RestoreRecords.Builder> partSender = part -> {
            Response response = sender.apply(part.setPreviousEpoch(epoch[0]).build());
            assertThat(response).matches(Response::hasPlacement);
            epoch[0] = response.getPlacement().getEpoch();
        };
        try (ResultResender resender = new ResultResender(script.customer.id())) {
            partSender.accept(resender.listResults(sender.andThen(Response::getResultPage)).toBuilder());
            if (!isInterrupted) {
                resender.sendResults(partSender);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return epoch[0];
    }

    private static boolean restoreLongKeys(Function<FaultScript, Request.Builder> lastPartFactory) {
        return restoreManySmallResults(30_000, "k".repeat(250), /* exceedsLimit= */ true, lastPartFactory);
    }

    /** Returns whether the repeat of the oldest write takes effect again. */
    private static boolean restoreManySmallResults(
            int writeCount,
            String keyPrefix,
            boolean exceedsLimit,
            Function<FaultScript, Request.Builder> lastPartFactory) {
        boolean[] isRepeated = {false};
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            script.write(EU, "read", "x".repeat(exceedsLimit ? 1 : 850));
            List<Request> writes = IntStream.range(0, writeCount)
                    .mapToObj(index -> createKeyedRead(script, keyPrefix + index))
                    .toList();
            ToLongFunction<Request> sendWrite = write -> script.await(script.startUnrecordedCall(write))
                    .getTransaction()
                    .getVersion();
            long oldestVersion = sendWrite.applyAsLong(writes.getFirst());
            for (int offset = 1; offset < writes.size() - 1; offset += 100) {
                writes.subList(offset, Math.min(offset + 100, writes.size() - 1)).stream()
                        .map(script::startUnrecordedCall)
                        .toList()
                        .forEach(script::await);
            }
            long newestVersion = sendWrite.applyAsLong(writes.getLast());
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            Request.Builder restore = lastPartFactory.apply(script);

            assertThat(script.await(script.startUnrecordedCall(restore.build())))
                    .matches(Response::hasPlacement);

            assertThat(newestVersion).isGreaterThan(oldestVersion);
            assertThat(sendWrite.applyAsLong(writes.getLast())).isEqualTo(newestVersion);
            isRepeated[0] = sendWrite.applyAsLong(writes.getFirst()) > newestVersion;
        });
        return isRepeated[0];
    }
}
