package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.client.CustomerChanges;
import io.domicile.client.DomicileClient;
import io.domicile.client.ErrorCode;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.OldReleases;
import io.domicile.protocol.wire.BackupCustomer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the transactions across customers that a restore of {@code customerIds} would leave partial. Thread-safe. */
final class PartialRestoreCheck {
    private final BackupReader reader;
    private final Set<String> customerIds;
    private final Map<String, RestoreAudit> auditsByJurisdiction = new ConcurrentHashMap<>();

    PartialRestoreCheck(BackupReader reader, Set<String> customerIds) {
        this.reader = reader;
        this.customerIds = customerIds;
    }

    /** Evaluates the writes that the backup has. {@code state} is the first part of the restored state. */
    RestoreAudit.Result auditCustomer(DomicileClient client, BackupCustomer state) {
        RestoreAudit.Result result = auditsByJurisdiction
                .computeIfAbsent(client.getJurisdiction(), _ -> reader.createAudit(client, computeDigests(client)))
                .auditCustomer(state);
        if (result.checkedVersion().isEmpty()) {
            throw new CommandException(
                    ErrorCode.UNAVAILABLE.getCodeName(),
                    "the customer's transactions cannot be checked: either the backup has just dropped its state, or "
                            + OldReleases.describeAgent());
        }
        return result;
    }

    /** Adds the transactions that the backup lacks so far. {@code version} is the present one, or null if the customer is refused. */
    static List<String> listTransactions(
            DomicileClient client, String customerId, RestoreAudit.Result audit, @Nullable Long version) {
        List<String> transactions = new ArrayList<>(audit.transactions());
        RestoreAudit.Bounds bounds = audit.bounds();
        if (version == null && bounds.restorePoint() < bounds.startTime()) {
            // The nodes list no changes of a refused customer.
            transactions.add("any transaction after " + HybridTimes.formatTime(bounds.restorePoint())
                    + ", which the backup lacks until its agent has caught up");
        }
        long checkedVersion = audit.checkedVersion().orElseThrow();
        while (version != null && checkedVersion < version && transactions.isEmpty()) {
            long afterVersion = checkedVersion;
            CustomerChanges page =
                    Retries.sendRequest(() -> client.asBlocking().readCustomerChanges(customerId, afterVersion));
            if (page.hasGap()) {
                transactions.add("any transaction after version " + afterVersion + ", which the backup lacks so far");
            }
            page.changes().stream()
                    .filter(change -> change.version() <= version)
                    .flatMap(change -> change.transaction().stream())
                    .limit(1)
                    .forEach(transaction -> transactions.add("the transaction of "
                            + HybridTimes.formatTime(transaction.decisionTime()) + ", which the backup lacks so far"));
            checkedVersion = page.hasMore() ? page.version() : version;
        }
        return transactions;
    }

    private Set<Digest> computeDigests(DomicileClient client) {
        return customerIds.stream().map(client::computeDigest).collect(Collectors.toSet());
    }
}
