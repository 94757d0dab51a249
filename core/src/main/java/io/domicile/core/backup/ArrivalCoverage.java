package io.domicile.core.backup;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Arrival;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.storage.DamagedCustomerException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Determines which customers who have arrived from abroad a seed would restore, so that their sources may erase their backups. */
final class ArrivalCoverage {
    /** The nodes repeat a query that is dropped. */
    private static final int MAX_QUERY_COUNT = 8_192;

    /** {@code incarnation} is that of the node. */
    record Query(int nodeId, int incarnation, Arrival arrival) {}

    private final Repository repository;
    private final RestorePoints restorePoints;
    private final Set<Query> queries = new LinkedHashSet<>();

    ArrivalCoverage(Repository repository, RestorePoints restorePoints) {
        this.repository = repository;
        this.restorePoints = restorePoints;
    }

    void addQuery(Query query) {
        if (queries.size() < MAX_QUERY_COUNT) {
            queries.add(query);
        }
    }

    /** Drops all queries, and returns those that are covered once the repository and {@code progressSource} are durable. */
    List<Query> takeCoveredQueries(Function<Digest, PartitionProgress> progressSource) {
        List<Query> covered = new ArrayList<>();
        // No seed is possible before the first backup is complete.
        if (restorePoints.computeLowestTime() > 0) {
            queries.stream().filter(query -> isCovered(query, progressSource)).forEach(covered::add);
        }
        queries.clear();
        return covered;
    }

    private boolean isCovered(Query query, Function<Digest, PartitionProgress> progressSource) {
        Digest digest = new Digest(query.arrival.getDigestHigh(), query.arrival.getDigestLow());
        StoredHeader header = repository.readHeader(digest);
        if (header.incarnation() != query.incarnation
                || !header.isAtHome()
                || header.source().getPlacement().getAttempt() < query.arrival.getAttempt()
                || repository.getStore().isCustomerDamaged(digest)) {
            return false;
        }
        try {
            // After a recovery, an older chain can be that of an earlier stay. Only a served customer gets a new one.
            List<BackupChain> chains = repository.readCurrentChains(digest, header).stream()
                    .filter(chain -> chain.getIncarnation() == query.incarnation)
                    .toList();
            return ChainSelector.selectState(chains, progressSource.apply(digest), 0) != null;
        } catch (DamagedCustomerException _) {
            return false;
        }
    }
}
