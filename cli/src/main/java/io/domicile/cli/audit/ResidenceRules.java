package io.domicile.cli.audit;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Residence;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which generation of which customer may have data on one shard. */
final class ResidenceRules {
    /** One generation of a customer's records. */
    record Generation(Digest digest, int number) {}

    private final Predicate<Digest> isHeldByShard;
    private final Map<Digest, CustomerHeader> storedHeaders;
    private final Set<Generation> loggedArrivals = new HashSet<>();

    ResidenceRules(Predicate<Digest> isHeldByShard, Map<Digest, CustomerHeader> storedHeaders) {
        this.isHeldByShard = isHeldByShard;
        this.storedHeaders = storedHeaders;
    }

    /**
     * Considers the header of a log entry. One that is newer than the store can create or stage a customer. It cannot
     * forbid data: it may be uncommitted, and no erasure is confirmed before its tombstone is in the store.
     */
    void addLoggedHeader(Digest digest, CustomerHeader header) {
        if (isPresent(header) && header.getSequence() > getStoredHeader(digest).getSequence()) {
            loggedArrivals.add(new Generation(digest, header.getGeneration()));
        }
    }

    /** Returns why data of {@code generation} may not be on the shard, or nothing if it may. */
    Optional<Finding.Kind> findViolation(Generation generation) {
        Digest digest = generation.digest();
        CustomerHeader header = getStoredHeader(digest);
        if (!isHeldByShard.test(digest)) {
            return Optional.of(Finding.Kind.FOREIGN_PARTITION);
        }
        if (generation.number() < header.getGeneration()) {
            return Optional.of(Finding.Kind.ERASED_GENERATION);
        }
        // The catalog exists without an entry that creates it.
        boolean allowed = digest.isCatalog()
                || (isPresent(header) && generation.number() == header.getGeneration())
                || loggedArrivals.contains(generation);
        return allowed ? Optional.empty() : Optional.of(Finding.Kind.NOT_RESIDENT);
    }

    private CustomerHeader getStoredHeader(Digest digest) {
        return storedHeaders.getOrDefault(digest, CustomerHeader.getDefaultInstance());
    }

    private static boolean isPresent(CustomerHeader header) {
        return header.getPlacement().getResidence() != Residence.RESIDENCE_ABSENT;
    }
}
