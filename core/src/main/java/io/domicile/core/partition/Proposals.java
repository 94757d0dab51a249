package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's changes that are not applied yet, and the state of their customers as if they were. */
final class Proposals {
    /** The state of one customer after its last proposal. */
    static final class PendingCustomer {
        final Map<ByteString, StoredRecord> records = new HashMap<>();
        CustomerHeader header = CustomerHeader.getDefaultInstance();

        /** The last proposal changes the placement, so nothing is evaluated until it is applied. */
        boolean changesPlacement;

        private @Nullable Proposal lastProposal;

        /** Also completes {@code completion} with the last proposal. */
        void addCompletion(Completion completion) {
            if (lastProposal != null) {
                lastProposal.completions.add(completion);
            }
        }
    }

    private static final class Proposal {
        final long index;
        final Digest digest;
        final PendingCustomer customer;
        final List<StoredRecord> mutations;
        final ArrayDeque<Completion> completions = new ArrayDeque<>(1);

        Proposal(long index, Digest digest, PendingCustomer customer, List<StoredRecord> mutations) {
            this.index = index;
            this.digest = digest;
            this.customer = customer;
            this.mutations = mutations;
        }
    }

    private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
    private final Map<Digest, PendingCustomer> customers = new HashMap<>();

    int getSize() {
        return queue.size();
    }

    @Nullable
    PendingCustomer find(Digest digest) {
        return customers.get(digest);
    }

    void add(
            long index,
            Digest digest,
            CustomerHeader header,
            boolean changesPlacement,
            List<StoredRecord> mutations,
            Completion completion) {
        PendingCustomer customer = customers.computeIfAbsent(digest, _ -> new PendingCustomer());
        Proposal proposal = new Proposal(index, digest, customer, changesPlacement ? List.of() : mutations);
        proposal.completions.add(completion);
        for (StoredRecord mutation : proposal.mutations) {
            customer.records.put(mutation.getKey(), mutation);
        }
        customer.header = header;
        customer.changesPlacement = changesPlacement;
        customer.lastProposal = proposal;
        queue.add(proposal);
    }

    /** Completes the proposal at {@code index}, if there is one. Its entry has just been applied. */
    void complete(long index) {
        if (queue.isEmpty() || queue.peek().index != index) {
            return;
        }
        Proposal proposal = queue.remove();
        if (proposal.equals(proposal.customer.lastProposal)) {
            customers.remove(proposal.digest);
        } else {
            for (StoredRecord mutation : proposal.mutations) {
                proposal.customer.records.remove(mutation.getKey(), mutation);
            }
        }
        for (Completion completion : proposal.completions) {
            completion.complete(true);
        }
    }

    void abandonAll() {
        customers.clear();
        while (!queue.isEmpty()) {
            queue.remove().completions.forEach(completion -> completion.complete(false));
        }
    }
}
