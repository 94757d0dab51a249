package io.domicile.cli.operator;

import io.domicile.client.ShardReport;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The quarantined customers of one jurisdiction, as {@code region recover} reports them.
 *
 * @param quarantinedCustomers a limited number of each shard's
 * @param lostCustomers those with reason {@code lost}, each by the id of the move that brought it, or by its digest
 * @param undoneMoves the move ids of those with reason {@code undone_move}
 * @param customersWithGaps the digests of those with reason {@code gap}
 */
record QuarantineSummary(
        int quarantinedCustomerCount,
        List<Entry> quarantinedCustomers,
        List<String> lostCustomers,
        List<String> undoneMoves,
        List<String> customersWithGaps) {
    record Entry(String digest, List<String> reasons) {}

    static QuarantineSummary summarizeReports(List<ShardReport> reports) {
        List<ShardStatus> statuses =
                reports.stream().flatMap(report -> report.status().stream()).toList();
        List<QuarantinedCustomer> customers = statuses.stream()
                .flatMap(status -> status.getQuarantinedCustomersList().stream())
                .sorted(Comparator.comparing(Quarantine::getDigest))
                .toList();
        return new QuarantineSummary(
                statuses.stream()
                        .mapToInt(ShardStatus::getQuarantinedCustomerCount)
                        .sum(),
                customers.stream()
                        .map(customer -> new Entry(
                                Quarantine.getDigest(customer).toString(),
                                customer.getReasonsList().reversed().stream()
                                        .map(Quarantine::getName)
                                        .toList()))
                        .toList(),
                Quarantine.listNames(customers, QuarantineReason.QUARANTINE_REASON_LOST),
                Quarantine.listNames(customers, QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE),
                Quarantine.listNames(customers, QuarantineReason.QUARANTINE_REASON_GAP));
    }

    /** Names those of {@code purges} whose customer is quarantined as {@code unproven_copy}. */
    List<String> describeUndonePurges(List<MoveId> purges) {
        Set<String> digests = quarantinedCustomers.stream()
                .filter(entry ->
                        entry.reasons().contains(Quarantine.getName(QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY)))
                .map(Entry::digest)
                .collect(Collectors.toSet());
        return purges.stream()
                .filter(purge -> digests.contains(purge.digest().toString()))
                .map(purge -> "warning: the restored records can have values that purge " + purge
                        + " had erased; restore the customer without them, and purge it again")
                .toList();
    }

    List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        quarantinedCustomers.forEach(entry ->
                lines.add("Quarantined: customer " + entry.digest() + " (" + String.join(", ", entry.reasons()) + ")"));
        undoneMoves.forEach(moveId -> lines.add("Undone: move " + moveId
                + " was lost at its destination too. Release its customer, and move it again."));
        lostCustomers.forEach(customer ->
                lines.add("Lost: " + customer + " lives here, but its records are gone. Restore or erase it."));
        return lines;
    }
}
