package io.domicile.cli.backup;

import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the agent of a seed among {@code backups}, which is not empty. */
record SeedSource(Topology topology, List<Topology.Backup> backups, CredentialFiles files) {
    /**
     * What an agent has of the seed's time.
     *
     * @param knownCount the exact customers, and those who were created or arrived later, whom an agent that has stopped lacks
     * @param exactCount includes those who have left
     */
    private record Candidate(Topology.Backup backup, long knownCount, long exactCount, long restorePoint) {}

    /** With null, it is the agent with the newest restore point. */
    BackupClient connectAgent(@Nullable Long time) {
        Topology.Backup best = time == null || backups.size() == 1 ? null : findMostExactAgent(time);
        return BackupClient.selectAgent(
                topology,
                best == null ? backups : List.of(best),
                files,
                BackupClient.coversTime(time),
                /* requiresAll= */ time == null);
    }

    /** An agent that has caught up after an absence covers {@code time} again, but can have gaps. Returns null if none has that time. */
    private Topology.@Nullable Backup findMostExactAgent(long time) {
        List<Candidate> candidates = new ArrayList<>();
        for (Topology.Backup backup : backups) {
            try (BackupClient client = new BackupClient(topology, backup, files)) {
                // If none has the time, the selection reports that.
                if (BackupClient.coversTime(time).test(client.fetchReport())) {
                    candidates.add(countCustomers(backup, client, time));
                }
            } catch (CommandException e) {
                throw new CommandException(
                        e.getCode(),
                        e.getMessage()
                                + "; start it, since it may have more exact states, or name the same agent with --agent"
                                + " for every node",
                        e);
            }
        }
        return candidates.stream()
                .max(Comparator.comparingLong(Candidate::knownCount)
                        .thenComparingLong(Candidate::exactCount)
                        .thenComparingLong(Candidate::restorePoint))
                .map(Candidate::backup)
                .orElse(null);
    }

    private Candidate countCustomers(Topology.Backup backup, BackupClient client, long time) {
        long knownCount = 0;
        long exactCount = 0;
        for (int partition = 0; partition < topology.partitionCount(); partition++) {
            Iterator<BackupCustomer> parts = client.readCustomers(
                    createQuery(topology.getFirstDigest(partition), topology.getLastDigest(partition), time)
                            .setReplacesUnreadableCustomers(true)
                            .build());
            while (parts.hasNext()) {
                BackupCustomer part = parts.next();
                boolean isExact = part.getMatch() == BackupMatch.BACKUP_MATCH_EXACT
                        || !Customers.isResident(part.getHeader().getPlacement());
                if (part.getFirst()) {
                    knownCount += isExact || part.getMatch() == BackupMatch.BACKUP_MATCH_LATER ? 1 : 0;
                    exactCount += isExact ? 1 : 0;
                }
            }
        }
        return new Candidate(
                backup, knownCount, exactCount, client.fetchReport().getRestorePoint());
    }

    static BackupQuery.Builder createQuery(Digest first, Digest last, long time) {
        return BackupQuery.newBuilder()
                .setTime(time)
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low());
    }
}
