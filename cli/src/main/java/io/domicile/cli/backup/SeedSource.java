package io.domicile.cli.backup;

import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.core.partition.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the agent of a seed among {@code backups}, which is not empty. */
record SeedSource(Topology topology, List<Topology.Backup> backups, CredentialFiles files) {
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
        Topology.Backup best = null;
        long leastCount = Long.MAX_VALUE;
        for (Iterator<Topology.Backup> candidates = backups.iterator(); candidates.hasNext() && leastCount > 0; ) {
            Topology.Backup backup = candidates.next();
            try (BackupClient client = new BackupClient(topology, backup, files)) {
                long count = countInexactCustomers(client, time);
                if (count < leastCount) {
                    best = backup;
                    leastCount = count;
                }
            } catch (CommandException _) {
                // It is down, or lacks the time. If all are, the selection reports that.
            }
        }
        return best;
    }

    private long countInexactCustomers(BackupClient client, long time) {
        long count = 0;
        for (int partition = 0; partition < topology.partitionCount(); partition++) {
            Iterator<BackupCustomer> parts = client.readCustomers(
                    createQuery(topology.getFirstDigest(partition), topology.getLastDigest(partition), time)
                            .setReplacesUnreadableCustomers(true)
                            .build());
            while (parts.hasNext()) {
                BackupCustomer part = parts.next();
                if (part.getFirst()
                        && part.getMatch() != BackupMatch.BACKUP_MATCH_EXACT
                        && Customers.isResident(part.getHeader().getPlacement())) {
                    count++;
                }
            }
        }
        return count;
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
