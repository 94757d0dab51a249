package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader keeps its lease, but cannot commit until a stalled log syncs. */
class StalledQuorumTest {
    private static final int STALL_MILLIS = 60_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void idleGroupRefusesWritesOnceItsFollowersHaveStalled(boolean isThirdRegionDown) {
        FaultScript.runWithNeighbors(2, ShardSettings.DEFAULT, script -> {
            if (isThirdRegionDown) {
                stopThirdRegion(script);
            } else {
                delaySyncs(script, 2, STALL_MILLIS);
            }
            stallFollowerInAnotherGroup(script);

            Response refusal = script.call(EU, script.createPut("key", "refused"));
            assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);

            endStall(script);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            script.write(EU, "key", "new");
        });
    }

    @Test
    void oneStalledFollowerOfTwoBlocksNoWrite() {
        FaultScript.run(script -> {
            startStalledWrite(script, 1, script.createPut("other", "value"));

            script.write(EU, "key", "new");
            assertThat(script.getHealth().acceptsWrites()).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void repeatOfPendingWriteIsNotRetained(int stalledRegion) {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            Request write = createKeyedPut(script, "pending");
            stopThirdRegion(script);
            long version = script.call(EU, createKeyedPut(script, "committed"))
                    .getTransaction()
                    .getVersion();
            startStalledWrite(script, stalledRegion, write);

            RequestId.Builder id = RequestId.newBuilder().setCreatedAtMillis(leader.machine.clock.getWallMillis());
            CompletableFuture<Response> repeat =
                    script.askNode(leader, write.toBuilder().setRequestId(id).build());
            script.runForMillis(100);
            assertThat(repeat).isDone();
            assertThat(repeat.join().hasFailure()).isTrue();
            assertThat(repeat.join().getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);

            endStall(script);
            assertThat(script.call(EU, write).getTransaction().getVersion()).isEqualTo(version + 1);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void committedResultIsReplayedBesideAPendingWrite(int stalledRegion) {
        FaultScript.run(script -> {
            Request write = createKeyedPut(script, "committed");
            stopThirdRegion(script);
            long version = script.call(EU, write).getTransaction().getVersion();
            startStalledWrite(script, stalledRegion, createKeyedPut(script, "pending"));

            assertThat(script.call(EU, write).getTransaction().getVersion())
                    .isPositive()
                    .isEqualTo(version);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void statusReportsRefusedWritesUntilTheStallEnds(int stalledRegion) {
        FaultScript.run(script -> {
            stopThirdRegion(script);
            startStalledWrite(script, stalledRegion, script.createPut("other", "value"));

            assertThat(script.getHealth().serving()).isTrue();
            assertThat(script.getHealth().acceptsWrites()).isFalse();

            endStall(script);
            assertThat(script.getHealth().acceptsWrites()).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recoveringVoterDoesNotDeposeTheOnlyPossibleLeader(int stalledRegion) {
        FaultScript.run(script -> {
            stopThirdRegion(script);
            startStalledWrite(script, stalledRegion, script.createPut("other", "value"));
            long groupCount = script.countLedGroups(script.getNode(EU, 0));
            startThirdRegionOnEmptyDisk(script);

            assertThat(script.countLedGroups(script.getNode(EU, 0))).isEqualTo(groupCount);
            assertThat(script.read(EU, "key")).isEqualTo("old");

            endStall(script);
            script.waitUntilSettled();
            script.write(EU, "key", "new");
        });
    }

    @Test
    void idleGroupRefusesWritesWithOneStalledAndOneRecoveringFollower() {
        FaultScript.runWithNeighbors(2, ShardSettings.DEFAULT, script -> {
            stopThirdRegion(script);
            stallFollowerInAnotherGroup(script);
            startThirdRegionOnEmptyDisk(script);

            Response refusal = script.call(EU, script.createPut("key", "refused"));
            assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);

            endStall(script);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    private static void stallFollowerInAnotherGroup(FaultScript script) {
        delaySyncs(script, 1, STALL_MILLIS);
        script.startUnrecordedCall(script.neighbors
                .getLast()
                .createRequest()
                .setRehome(Rehome.newBuilder().setPinned(true))
                .build());
        script.runForMillis(5_000);
    }

    private static void startThirdRegionOnEmptyDisk(FaultScript script) {
        SimulatedNode node = script.getNode(EU, 2);
        node.replaceDevice(false);
        node.release();
        script.runForMillis(15_000);
        assertThat(script.listGroups(node)).isNotEmpty().allMatch(GroupStatus::getRecovering);
    }

    private static Request createKeyedPut(FaultScript script, String value) {
        return script.createPut("key", value).toBuilder()
                .setIdempotencyKey(ByteString.copyFromUtf8(value))
                .build();
    }

    private static void stopThirdRegion(FaultScript script) {
        script.getNode(EU, 2).holdDown(true);
        script.runForMillis(3_000);
    }

    private static void startStalledWrite(FaultScript script, int stalledRegion, Request write) {
        delaySyncs(script, stalledRegion, STALL_MILLIS);
        script.startCall(script.cluster.listClients(EU).getFirst(), write);
        script.runForMillis(5_000);
    }

    private static void endStall(FaultScript script) {
        script.cluster.listNodes(EU).forEach(node -> delaySyncs(script, node.machine.region, 0));
        script.runForMillis(STALL_MILLIS);
    }

    private static void delaySyncs(FaultScript script, int region, int delayMillis) {
        script.getNode(EU, region).getDevice().disk.delayQueues("log-commit", Duration.ofMillis(delayMillis));
    }
}
