package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.function.Function;
import java.util.function.Predicate;

/** Makes one read of a store find a damaged record that no trial has found, as in a store whose files are in the page cache. */
final class DamageOnRead {
    private Predicate<ByteString> keySelector = _ -> false;
    private boolean isInTrial;
    private boolean hasFailed;

    /** The first read of a key that {@code selector} accepts will fail. */
    void scheduleDamage(Predicate<ByteString> selector) {
        keySelector = selector;
        hasFailed = false;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    void runTrial(Runnable reads) {
        isInTrial = true;
        try {
            reads.run();
        } finally {
            isInTrial = false;
        }
    }

    void checkLookup(RecordStore store, Digest digest, ByteString key) {
        if (isDamaged(key)) {
            throw markDamaged(store, digest);
        }
    }

    /** {@code visitor} receives the records before the damaged one. */
    RecordStore.ScannedSlice runScan(
            RecordStore store,
            Digest digest,
            Predicate<RecordView> visitor,
            Function<Predicate<RecordView>, RecordStore.ScannedSlice> scan) {
        boolean[] hasFoundDamage = {false};
        RecordStore.ScannedSlice slice = scan.apply(record -> {
            hasFoundDamage[0] = isDamaged(record.getKey().toByteString());
            return !hasFoundDamage[0] && visitor.test(record);
        });
        if (hasFoundDamage[0]) {
            throw markDamaged(store, digest);
        }
        return slice;
    }

    private boolean isDamaged(ByteString key) {
        return !isInTrial && !hasFailed && keySelector.test(key);
    }

    private DamagedCustomerException markDamaged(RecordStore store, Digest digest) {
        hasFailed = true;
        store.markCustomerDamaged(digest);
        return new DamagedCustomerException();
    }
}
