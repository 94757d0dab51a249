package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.DamageRepairTest.createKeyedRead;
import static io.domicile.testing.simulation.DamageRepairTest.createRestore;
import static io.domicile.testing.simulation.DamageRepairTest.damageText;
import static io.domicile.testing.simulation.DamageRepairTest.damageValue;
import static io.domicile.testing.simulation.DamageRepairTest.sendWrite;
import static io.domicile.testing.simulation.DamageRepairTest.storeValue;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.transfer.ResultResender;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a damaged customer whose stored results exceed one change. */
class ManyKeysRestoreTest {
    private static final int LONG_KEY_COUNT = 30_000;
    private static final String LONG_KEY_PREFIX = "k".repeat(250);

    @Test
    void restoreKeepsKeysOfOldestSmallResults() {
        assertThat(restoreManySmallResults(
                        FeatureSet.RELEASE_0_5_LEVEL,
                        10_000,
                        "key-",
                        /* exceedsLimit= */ false,
                        DamageRepairTest::createRestore))
                .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
    }

    @Test
    void restoreNeedsConsentToDropOldestKeys() {
        restoreLongKeys(script -> acceptLoss(script, "exceed 8388608 bytes"));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL, FeatureSet.RELEASE_0_6_LEVEL})
    void restoreKeepsOldestOfManyKeys(int featureLevel) {
        assertThat(restoreManySmallResults(
                        featureLevel,
                        LONG_KEY_COUNT,
                        LONG_KEY_PREFIX,
                        /* exceedsLimit= */ true,
                        script -> {
                            Request.Builder lastPart = createRestore(script);
                            lastPart.getRestoreRecordsBuilder()
                                    .setPreviousEpoch(resendResults(
                                            script, /* isInterrupted= */ false, /* acceptsLostKeys= */ false));
                            return lastPart;
                        }))
                .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
    }

    @Test
    void refusesKeyThatInterruptedRestoreHasDropped() {
        FailureCode failureCode = restoreLongKeys(script -> {
            resendResults(script, /* isInterrupted= */ true, /* acceptsLostKeys= */ false);
            return acceptLoss(script, "an interrupted restore has dropped idempotency keys");
        });

        assertThat(failureCode).isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
    }

    @Test
    void refusesOldestOfManyKeysThatOnlyOtherReplicasCouldRead() {
        FailureCode failureCode = restoreLongKeys(script -> {
            damageText(script, script.getNode(EU, 0), LONG_KEY_PREFIX + 0, /* failsReads= */ false);
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            assertThat(script.cluster.listNodes(EU))
                    .map(node -> node.findShard(0)
                            .store
                            .salvageRecords(
                                    script.customer.digest(), SystemKeys.FIRST_RESULT, SystemKeys.END, _ -> true))
                    .as("whether each replica can read all results")
                    .containsExactly(false, true, true);
            Request.Builder lastPart = createRestore(script);
            lastPart.getRestoreRecordsBuilder()
                    .setPreviousEpoch(resendResults(script, /* isInterrupted= */ false, /* acceptsLostKeys= */ true));
            return lastPart;
        });

        assertThat(failureCode).isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
    }

    /** The first part has {@code listed_version}, although no refusal below level 2 asks for it. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureSet.RELEASE_0_5_LEVEL - 1, FeatureSet.RELEASE_0_5_LEVEL})
    void storesMarkOfDroppedResultsOnlyAfterFinalize(int featureLevel) {
        restoreManySmallResults(
                featureLevel,
                LONG_KEY_COUNT,
                LONG_KEY_PREFIX,
                /* exceedsLimit= */ true,
                script -> {
                    Request.Builder restore = acceptLoss(script, "exceed 8388608 bytes");
                    Request.Builder firstPart = restore.clone();
                    firstPart
                            .getRestoreRecordsBuilder()
                            .setHasMore(true)
                            .setListedVersion(script.getNode(EU, 0)
                                    .findShard(0)
                                    .store
                                    .getHeader(script.customer.digest())
                                    .getVersion());

                    assertThat(sendWrite(script, firstPart.build())).matches(Response::hasPlacement);

                    assertThat(script.hasStoredRecord(SystemKeys.DROPPED_RESULTS))
                            .as("whether DROPPED_RESULTS is stored at level %d", featureLevel)
                            .isEqualTo(featureLevel == FeatureSet.RELEASE_0_5_LEVEL);
                    return restore;
                });
    }

    /** Returns a restore that accepts lost keys, after one without that has failed with {@code expectedCause}. */
    private static Request.Builder acceptLoss(FaultScript script, String expectedCause) {
        Request.Builder restore = createRestore(script);
        assertThat(sendWrite(script, restore.build()).getFailure().getDetail()).contains(expectedCause);
        restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
        return restore;
    }

    /** Sends the parts with which the command line starts a restore, or only the first, and returns the last epoch. */
    private static long resendResults(FaultScript script, boolean isInterrupted, boolean acceptsLostKeys) {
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
            RestoreRecords firstPart = resender.listResults(sender.andThen(Response::getResultPage));
            if (acceptsLostKeys) {
                assertThat(sender.apply(firstPart).getFailure().getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            }
            partSender.accept(firstPart.toBuilder().setAcceptsLostKeys(acceptsLostKeys));
            if (!isInterrupted) {
                resender.sendResults(partSender);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return epoch[0];
    }

    private static FailureCode restoreLongKeys(Function<FaultScript, Request.Builder> lastPartFactory) {
        return restoreManySmallResults(
                FeatureSet.HIGHEST.level(), LONG_KEY_COUNT, LONG_KEY_PREFIX, /* exceedsLimit= */ true, lastPartFactory);
    }

    /** Returns the failure of the oldest write's repeat: an unknown outcome if its key was kept without the result, and damage if it was lost. */
    private static FailureCode restoreManySmallResults(
            int featureLevel,
            int writeCount,
            String keyPrefix,
            boolean exceedsLimit,
            Function<FaultScript, Request.Builder> lastPartFactory) {
        FailureCode[] failureCode = new FailureCode[1];
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, featureLevel);
        FaultScript.runWithoutCustomer(topology, FaultScript.createCheckpointingSettings(), script -> {
            script.initializeCustomer();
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
            failureCode[0] = script.await(script.startUnrecordedCall(writes.getFirst()))
                    .getFailure()
                    .getCode();
        });
        return failureCode[0];
    }
}
