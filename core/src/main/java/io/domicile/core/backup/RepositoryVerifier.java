package io.domicile.core.backup;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.BackupVerification;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Reads all files of a store from the device. The store marks the damaged customers, and their followers repair them. */
final class RepositoryVerifier {
    private static final int SLICE_BYTES = 8 << 20;
    private static final int MAX_LISTED_COUNT = 100_000;

    private final RecordStore store;
    private final List<Consumer<BackupVerification>> nextReceivers = new ArrayList<>();
    private boolean isRunning;

    RepositoryVerifier(RecordStore store) {
        this.store = store;
    }

    /** Passes {@code receiver} the result of a pass that starts after this call. */
    void requestPass(Consumer<BackupVerification> receiver) {
        nextReceivers.add(receiver);
        if (!isRunning) {
            startPass();
        }
    }

    private void startPass() {
        isRunning = true;
        List<Consumer<BackupVerification>> receivers = List.copyOf(nextReceivers);
        nextReceivers.clear();
        verifySlice(0, new HashSet<>(), receivers);
    }

    private void verifySlice(long byteCount, Set<Digest> damaged, List<Consumer<BackupVerification>> receivers) {
        store.verifySlice(SLICE_BYTES, slice -> {
            damaged.addAll(store.listDamagedCustomers(Digest.MIN, Digest.MAX, MAX_LISTED_COUNT));
            if (!slice.endsPass()) {
                verifySlice(byteCount + slice.byteCount(), damaged, receivers);
                return;
            }
            BackupVerification result = BackupVerification.newBuilder()
                    .setByteCount(byteCount + slice.byteCount())
                    .setDamagedCustomerCount(damaged.stream()
                            .filter(digest -> !digest.isCatalog())
                            .count())
                    .build();
            receivers.forEach(receiver -> receiver.accept(result));
            isRunning = false;
            if (!nextReceivers.isEmpty()) {
                startPass();
            }
        });
    }
}
