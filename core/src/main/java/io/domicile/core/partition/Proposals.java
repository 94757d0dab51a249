package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's changes that are not applied yet, and the state of their customers as if they were. */
final class Proposals {
    /** The state of one customer after its last proposal. */
    static final class PendingCustomer {

        CustomerHeader header = CustomerHeader.getDefaultInstance();

        /** The last proposal changes the placement, so nothing is evaluated until it is applied. */
        boolean changesPlacement;

        private @Nullable Proposal lastProposal;

        /** The newest pending mutation of each key. Null until the customer has two proposals at a time, as few do. */
        private @Nullable Map<ByteString, StoredRecord> records;

        @Nullable
        StoredRecord findRecord(ByteString key) {
            return getRecords().get(key);
        }

        private Map<ByteString, StoredRecord> getRecords() {
            if (records == null) {
                records = new HashMap<>();
                if (lastProposal != null) {
                    addRecords(lastProposal);
                }
            }
            return records;
        }

        private void addRecords(Proposal proposal) {
            for (StoredRecord mutation : proposal.mutations) {
                getRecords().put(mutation.getKey(), mutation);
            }
        }

        /** Also completes {@code completion} with the last proposal. */
        void addCompletion(Completion completion) {
            if (lastProposal != null) {
                lastProposal.addCompletion(completion);
            }
        }
    }

    private static final class Proposal {
        final long index;
        final Digest digest;
        final PendingCustomer customer;
        final List<StoredRecord> mutations;
        private final Completion completion;
        private @Nullable List<Completion> laterCompletions;

        Proposal(
                long index,
                Digest digest,
                PendingCustomer customer,
                List<StoredRecord> mutations,
                Completion completion) {
            this.index = index;
            this.digest = digest;
            this.customer = customer;
            this.mutations = mutations;
            this.completion = completion;
        }

        void addCompletion(Completion later) {
            if (laterCompletions == null) {
                laterCompletions = new ArrayList<>();
            }
            laterCompletions.add(later);
        }

        void complete(boolean committed) {
            completion.complete(committed);
            if (laterCompletions != null) {
                laterCompletions.forEach(later -> later.complete(committed));
            }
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
        Proposal proposal = new Proposal(index, digest, customer, changesPlacement ? List.of() : mutations, completion);
        if (customer.lastProposal != null) {
            customer.addRecords(proposal);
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
                proposal.customer.getRecords().remove(mutation.getKey(), mutation);
            }
        }
        proposal.complete(true);
    }

    void abandonAll() {
        customers.clear();
        while (!queue.isEmpty()) {
            queue.remove().complete(false);
        }
    }
}
