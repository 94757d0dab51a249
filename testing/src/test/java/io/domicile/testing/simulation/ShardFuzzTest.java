package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.RandomMessages.damageBytes;
import static io.domicile.testing.simulation.RandomMessages.fillFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.domicile.core.MalformedFrameException;
import io.domicile.core.Shard;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Network;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.host.SpaceReservations;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No client request, no border frame and no peer frame from outside a session may stop a serving jurisdiction. The
 * inputs are nonsense, so the simulator's invariants do not apply, and this test hosts three shards by itself.
 */
class ShardFuzzTest {
    private static final Topology TOPOLOGY = ScaleSimulation.createTopology(1, 1);
    private static final int FOREIGN_NODE_ID = 3;
    private static final int INPUT_COUNT = 60_000;

    /** A high sender incarnation makes a shard ignore later border messages, so only the last inputs have one. */
    private static final int INCARNATION_INPUT_COUNT = 10_000;

    private static final int CUSTOMER_COUNT = 800;
    private static final long SPARE_NANOS = 100_000;

    private final EventQueue events = new EventQueue();
    private final SimulatedClock clientClock = new SimulatedClock(events, new SplittableRandom(1), 0);
    private final List<Shard> shards = new ArrayList<>();
    private int refusedFrameCount;
    private int unansweredCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void arbitraryInputStopsNoShard(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LogCapture.runCapturing(_ -> {}, () -> {
            for (int nodeId = 0; nodeId < Topology.REGION_COUNT; nodeId++) {
                startShard(nodeId, random.split());
            }
            events.runForMillis(3_000);
            for (int count = 0; count < INPUT_COUNT; count++) {
                boolean hasIncarnation = count >= INPUT_COUNT - INCARNATION_INPUT_COUNT;
                execute(random.nextInt(shards.size()), shard -> sendInput(shard, random, hasIncarnation));
                events.runForMillis(1);
            }
            events.runForMillis(5_000);
        });

        assertThat(unansweredCount).isZero();
        assertThat(refusedFrameCount).isGreaterThan(1_000);
        assertThat(shards).allSatisfy(shard -> {
            assertThat(shard.getStatus().getCountersOrThrow("entries_applied")).isGreaterThan(500);
            assertThat(shard.getStatus().getGroupsList()).allMatch(group -> group.getCaughtUp());
        });
    }

    private void sendInput(Shard shard, SplittableRandom random, boolean hasIncarnation) {
        long customer = random.nextInt(CUSTOMER_COUNT);
        try {
            switch (random.nextInt(4)) {
                case 0 -> {
                    BorderMessage.Builder message = fillFields(
                                    BorderMessage.newBuilder().setAttempt(1), random)
                            .setDigestHigh(0)
                            .setDigestLow(customer)
                            .setOriginNodeId(FOREIGN_NODE_ID);
                    if (message.hasChunk() && random.nextBoolean()) {
                        // Random bytes are hardly ever a batch.
                        Change batch = Change.newBuilder()
                                .addMutations(fillFields(StoredRecord.newBuilder(), random))
                                .build();
                        message.getChunkBuilder()
                                .getDataBuilder()
                                .setStream(random.nextInt(1, 4))
                                .setMutations(batch.toByteString());
                    }
                    if (!hasIncarnation) {
                        message.clearSenderIncarnation();
                    }
                    shard.receiveBorderFrame(
                            FOREIGN_NODE_ID, damageSometimes(message.build().toByteString(), random));
                }
                case 1 -> {
                    ByteString frame =
                            fillFields(PeerFrame.newBuilder(), random).build().toByteString();
                    shard.receivePeerFrame(
                            random.nextInt(FOREIGN_NODE_ID + 1), Slice.copyOf(damageSometimes(frame, random)));
                }
                default -> {
                    unansweredCount++;
                    shard.receiveRequest(
                            RequestView.copyOf(drawRequest(customer, random)), Role.ADMIN, _ -> unansweredCount--);
                }
            }
        } catch (MalformedFrameException refusal) {
            refusedFrameCount++;
        }
    }

    /** Half of the requests get a valid envelope, so that their commands are executed. */
    private Request drawRequest(long customer, SplittableRandom random) {
        Request.Builder request = fillFields(Request.newBuilder(), random);
        if (random.nextBoolean()) {
            request.setDigestHigh(0)
                    .setDigestLow(customer)
                    .setIssuer("eu")
                    .clearMinSequence()
                    .clearClientRegion();
            request.clearIdempotencyKey()
                    .setRequestId(RequestId.newBuilder()
                            .setCounter(random.nextLong())
                            .setCreatedAtMillis(clientClock.getWallMillis()));
            if (random.nextInt(8) == 0) {
                request.setCreateCustomer(CreateCustomer.newBuilder().setCustomerId("eu:name"));
            }
        }
        // An attestation and the start of an incarnation are orders to give up a disk, not bad input.
        if (request.hasForceRebuild()) {
            request.getForceRebuildBuilder().clearStart();
        }
        return request.clearRetireDisk().build();
    }

    private static ByteString damageSometimes(ByteString frame, SplittableRandom random) {
        return random.nextInt(4) == 0 ? damageBytes(frame, random) : frame;
    }

    /** A new jurisdiction waits for its witnesses. */
    private void answerDiskReport(int nodeId, int witnessId, ByteString frame) {
        BorderMessage message = assertDoesNotThrow(() -> BorderMessage.parseFrom(frame));
        if (message.hasDiskReport()) {
            BorderMessage.Builder reply = BorderMessage.newBuilder().setOriginNodeId(witnessId);
            reply.getDiskReportReplyBuilder().setSession(message.getDiskReport().getSession());
            ByteString encoded = reply.build().toByteString();
            events.scheduleMillis(1, () -> execute(nodeId, shard -> shard.receiveBorderFrame(witnessId, encoded)));
        }
    }

    private void startShard(int nodeId, SplittableRandom random) {
        SimulatedDisk disk =
                new SimulatedDisk(random.nextLong(), events::scheduleNanos, SimulatedDisk.Settings.DEFAULT);
        SegmentedLog.format(openDirectory(disk, "log", nodeId), LogSettings.SIMULATION);
        Network network = new Network() {
            @Override
            public void sendPeerFrame(int target, Lane lane, Slice frame) {
                Slice copy = new Slice().wrap(frame.toByteArray());
                events.scheduleMillis(1, () -> execute(target, shard -> shard.receivePeerFrame(nodeId, copy)));
            }

            @Override
            public void sendBorderFrame(int target, BorderLane lane, ByteString frame) {
                assertThat(target).isGreaterThanOrEqualTo(FOREIGN_NODE_ID);
                answerDiskReport(nodeId, target, frame);
            }

            @Override
            public long getPendingMillis() {
                return 0;
            }

            @Override
            public boolean hasReplicationBacklog(int targetNodeId) {
                return false;
            }

            @Override
            public long getBacklogMillis(int target) {
                return 0;
            }
        };
        Host host = new Host(
                new SimulatedClock(events, random, 0),
                random,
                network,
                SegmentedLog.open(openDirectory(disk, "log", nodeId), LogSettings.SIMULATION),
                SegmentStore.open(
                        openDirectory(disk, "store", nodeId),
                        new SegmentStoreSettings(1 << 18, 4_096, 512, 16_384, 4, 1 << 20, 32_768)),
                Scheduler.createUnpaced(),
                SimulatedSigner.IN_PLACE_VOLUME,
                new SpaceReservations(),
                new SimulatedSigner("node-" + nodeId),
                openDirectory(disk, "signing", nodeId).openQueue("signing"));
        ShardIdentity identity = new ShardIdentity(TOPOLOGY, nodeId, 0, random.nextLong(), false, List.of());
        shards.add(new Shard(identity, ShardSettings.DEFAULT, host));
        execute(nodeId, shard -> shard.start(new StrictDiskListener()));
        scheduleTick(nodeId);
    }

    private Disk openDirectory(SimulatedDisk disk, String name, int nodeId) {
        return disk.openDirectory(name, task -> execute(nodeId, _ -> task.run()), error -> {
            throw new AssertionError("a background task fails", error);
        });
    }

    private void scheduleTick(int nodeId) {
        events.scheduleMillis(Shard.TICK_MILLIS, () -> {
            execute(nodeId, Shard::tick);
            scheduleTick(nodeId);
        });
    }

    private void execute(int nodeId, Consumer<Shard> event) {
        event.accept(shards.get(nodeId));
        shards.get(nodeId).flush();
        if (shards.get(nodeId).hasBackgroundWork()) {
            shards.get(nodeId).runBackgroundWork(SPARE_NANOS);
            shards.get(nodeId).flush();
        }
    }

    private static final class StrictDiskListener implements DiskListener {
        @Override
        public void handleDurableStart() {}

        @Override
        public void handleOldDisk() {
            throw new AssertionError("arbitrary input makes a shard distrust its disk");
        }

        @Override
        public void handleRejectedDisk(String reason) {
            throw new AssertionError("arbitrary input stops a shard: " + reason);
        }
    }
}
