package io.domicile.cli.transfer;

import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.RestoreRecords;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * The customers of one {@code backup restore} who share a transaction that it undoes or brings back. Each stays quarantined as an
 * unfinished restore until all are restored, so the served ones are either all in their old states or all in their new ones. Thread-safe.
 */
final class RestoreGroup {
    private final long commandNonce;
    private final boolean acceptsPartialTransactions;
    private final Map<Digest, Set<Digest>> counterpartsByMember = new ConcurrentHashMap<>();
    private final Map<String, Digest> digestsById = new ConcurrentHashMap<>();
    private final Map<String, RestoreRecords> lastPartsById = new ConcurrentHashMap<>();

    RestoreGroup(RandomGenerator random, boolean acceptsPartialTransactions) {
        // A restore outside a group has nonce 0.
        commandNonce = random.nextLong() | 1;
        this.acceptsPartialTransactions = acceptsPartialTransactions;
    }

    /** Records a preview. With {@code mayHaveUnknownCounterparts}, the customer is a member even without {@code counterparts}. */
    void addCustomer(String customerId, Digest digest, Set<Digest> counterparts, boolean mayHaveUnknownCounterparts) {
        digestsById.put(customerId, digest);
        if (mayHaveUnknownCounterparts || !counterparts.isEmpty()) {
            addMember(digest).addAll(counterparts);
            counterparts.forEach(counterpart -> addMember(counterpart).add(digest));
        }
    }

    private Set<Digest> addMember(Digest digest) {
        return counterpartsByMember.computeIfAbsent(digest, _ -> ConcurrentHashMap.newKeySet());
    }

    /** The result is final once all previews have ended. */
    boolean isMember(String customerId) {
        Digest digest = digestsById.get(customerId);
        return digest != null && counterpartsByMember.containsKey(digest);
    }

    /** Sets the fields that depend on the command in the first {@code part} of any customer. */
    void addCommandFields(RestoreRecords.Builder part) {
        part.setCommandNonce(isMember(part.getCustomerId()) ? commandNonce : 0)
                .setAcceptsPartialTransactions(acceptsPartialTransactions);
    }

    /** Records that a member has all its records. {@code lastPart} is the empty part that ends its quarantine. */
    void addLastPart(RestoreRecords lastPart) {
        lastPartsById.put(lastPart.getCustomerId(), lastPart);
    }

    /** Stores the links of a member and ends its quarantine. Every member must have had its {@link #addLastPart}. */
    void finishRestore(DomicileClient client, String customerId) {
        RestoreRecords.Builder part = Objects.requireNonNull(lastPartsById.get(customerId)).toBuilder();
        List<Digest> counterparts =
                List.copyOf(Objects.requireNonNull(counterpartsByMember.get(digestsById.get(customerId))));
        int start = 0;
        do {
            int end = Math.min(counterparts.size(), start + Limits.MAX_RESTORE_COUNTERPARTS);
            RestoreRecords message = part.clearCounterpartDigests()
                    .addAllCounterpartDigests(Digest.splitHalves(counterparts.subList(start, end)))
                    .setHasMore(end < counterparts.size())
                    .build();
            part.setPreviousEpoch(Retries.sendRequest(() -> OperatorCalls.restoreRecords(client.asBlocking(), message))
                    .epoch());
            start = end;
        } while (start < counterparts.size());
    }
}
