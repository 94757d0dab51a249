package io.domicile.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.disk.ManualScheduler;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Applies the changes with oversized digests of idempotency keys that a log of release 0.2.0 can hold. */
class ChangeSizesTest {
    private static final Digest CUSTOMER = new Digest(0, 1);
    private static final ByteString OVERSIZED = ByteString.copyFrom(new byte[20 << 20]);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SegmentStore store = SegmentStore.open(
            new SimulatedDisk(1, scheduler, SimulatedDisk.Settings.DEFAULT)
                    .openDirectory("store", Runnable::run, failure -> {
                        throw new AssertionError(failure);
                    }),
            new SegmentStoreSettings(1 << 18, 4_096, 512, 16_384, 4, 1 << 20, 32_768));
    private final Customers customers = new Customers(
            store,
            new SteadyClock(new LocalClock(Clock.SYSTEM, new SplittableRandom(1)), new SplittableRandom(1), null),
            new HybridClock(null, null),
            () -> 0,
            () -> false,
            () -> false);

    @Test
    void createsTheCustomerWithoutItsSummary() {
        applyAndSave(createChange()
                .addMutations(StoredRecord.newBuilder()
                        .setKey(SystemKeys.CUSTOMER_ID)
                        .setVersion(1)
                        .setValue(ByteString.copyFromUtf8("eu:1")))
                .addMutations(StoredRecord.newBuilder()
                        .setKey(SystemKeys.CREATION)
                        .setVersion(1)
                        .setValue(OVERSIZED)));

        assertThat(store.getRecord(CUSTOMER, SystemKeys.CUSTOMER_ID).getValue().toStringUtf8())
                .isEqualTo("eu:1");
        assertThat(store.getRecord(CUSTOMER, SystemKeys.CREATION)).isNull();
    }

    @Test
    void startsTheMoveWithoutItsKeyDigest() {
        Change.Builder change = createChange();
        change.getHeaderBuilder()
                .getPlacementBuilder()
                .addMoves(Move.newBuilder().setAttempt(1).setIdempotencyKeyDigest(OVERSIZED));

        applyAndSave(change);

        assertThat(customers.getHeader(CUSTOMER).getPlacement().getMovesList())
                .singleElement()
                .satisfies(move -> {
                    assertThat(move.getAttempt()).isEqualTo(1);
                    assertThat(move.getIdempotencyKeyDigest().size()).isZero();
                });
    }

    private static Change.Builder createChange() {
        return Change.newBuilder()
                .setDigestLow(CUSTOMER.low())
                .setHeader(CustomerHeader.newBuilder()
                        .setSequence(1)
                        .setPlacement(Placement.newBuilder().setResidence(Residence.RESIDENCE_RESIDENT)));
    }

    private void applyAndSave(Change.Builder change) {
        customers.apply(ChangeView.copyOf(change.build()));
        AtomicBoolean isSaved = new AtomicBoolean();
        store.checkpoint(() -> isSaved.set(true));
        scheduler.runUntil(isSaved::get);
    }
}
