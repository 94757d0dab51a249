package io.domicile.core.backup;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * After a recovery, erases the customers who had arrived in lost history, and whom no jurisdiction expects here. Such a customer may
 * be served abroad, and its next move or erasure there waits until this shard reports the incarnation.
 */
final class ForgottenCustomers {
    private static final int STEP_CUSTOMER_COUNT = 256;

    private final Repository repository;
    private int reconciledIncarnation;
    private int passIncarnation;
    private @Nullable Digest position;
    private long erasureCount;

    ForgottenCustomers(Repository repository, int reconciledIncarnation) {
        this.repository = repository;
        this.reconciledIncarnation = reconciledIncarnation;
        passIncarnation = reconciledIncarnation;
    }

    /** Adds the last header to {@code query} if the customer was created here and has a history. The nodes have no header of it. */
    static DigestHeader answerQuery(Repository repository, DigestHeader query) {
        Digest digest = CustomerUpdate.getDigest(query);
        StoredHeader header = repository.readHeader(digest);
        boolean hasHistory;
        try {
            hasHistory = !repository.readChains(digest).isEmpty();
        } catch (DamagedCustomerException _) {
            hasHistory = true;
        }
        return hasHistory && header.isAtHome() && Moves.getArrivalGeneration(header.source()) == 0
                ? query.toBuilder().setHeader(header.source()).build()
                : query;
    }

    int getReconciledIncarnation() {
        return reconciledIncarnation;
    }

    /** The repository has every header of {@code incarnation}. */
    void observeIncarnation(int incarnation) {
        if (incarnation > passIncarnation) {
            passIncarnation = incarnation;
            position = Digest.MIN;
        }
    }

    /** Purges have overwritten the first {@code purgedCount} erased histories. */
    void observePurges(long purgedCount) {
        if (position == null && purgedCount >= erasureCount) {
            reconciledIncarnation = passIncarnation;
        }
    }

    /** Returns whether it has more customers to visit. */
    boolean runStep() {
        if (position == null) {
            return false;
        }
        List<RecordStore.IndexEntry> entries =
                repository.getStore().listCustomers(position, Digest.MAX, STEP_CUSTOMER_COUNT);
        position = null;
        for (RecordStore.IndexEntry entry : entries) {
            position = entry.digest().isCatalog() ? null : entry.digest().getSuccessor();
            if (position != null) {
                eraseIfForgotten(entry.digest());
            }
        }
        erasureCount = repository.getErasureCount();
        return position != null;
    }

    /** A customer who was created here and has never left exists nowhere else, so its history stays for the retention. */
    private void eraseIfForgotten(Digest digest) {
        StoredHeader header = repository.readHeader(digest);
        if (header.incarnation() < passIncarnation
                && Moves.getArrivalGeneration(header.source()) > 0
                && header.mayHaveHistory()) {
            repository.writeCustomer(digest, header, header.eraseHistory(), List.of());
        }
    }
}
