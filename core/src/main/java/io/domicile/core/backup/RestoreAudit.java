package io.domicile.core.backup;

import io.domicile.core.runtime.Floors;
import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupPart;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.PartPresence;
import io.domicile.protocol.wire.PartQuery;
import io.domicile.protocol.wire.QuarantineReason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Finds the transactions across customers that a restore would leave partial: it undoes or brings back a customer's part, and another
 * customer is neither restored too nor known to be in that state already.
 */
public final class RestoreAudit {
    /** Each finding takes a request. */
    public static final int MAX_FINDING_COUNT = 10;

    /**
     * The result for one customer.
     *
     * @param transactions noun phrases, for at most {@link #MAX_FINDING_COUNT} transactions
     * @param checkedVersion the backup lacks the customer's writes after it; empty if the agent has listed no parts
     * @param counterparts the other restored customers of the transactions that the restore undoes or brings back
     */
    public record Result(
            List<String> transactions, OptionalLong checkedVersion, Set<Digest> counterparts, Bounds bounds) {}

    /**
     * The decision times that separate the transactions before a command from those that may be concurrent with it.
     *
     * @param restorePoint the agent has every part up to it
     * @param startTime every part up to it precedes the command's first restore
     */
    public record Bounds(long restorePoint, long startTime) {}

    private final PartLister lister;
    private final Bounds bounds;
    private final Set<Digest> restoredDigests;

    public RestoreAudit(ShardSeeder.PageSource backup, long time, Bounds bounds, Set<Digest> restoredDigests) {
        this.bounds = bounds;
        lister = new PartLister(backup, time);
        this.restoredDigests = restoredDigests;
    }

    /** {@code state} is the first page of a customer's state at the restore's time. */
    public Result auditCustomer(BackupCustomer state) {
        PartQuery.Builder parts =
                PartQuery.newBuilder().setEndTime(Long.MAX_VALUE).setOnlyChanged(true);
        if (state.getPrecedesRecovery() || state.getPrecedesRestore()) {
            // The nodes may lack earlier parts.
            parts.setAfterTime(0);
        }
        Digest digest = PartLister.getDigest(state);
        List<String> transactions = new ArrayList<>();
        Set<Digest> counterparts = new HashSet<>();
        OptionalLong[] checkedVersion = {OptionalLong.empty()};
        lister.visitCustomers(
                List.of(lister.createQuery(digest, digest, parts)
                        .setReplacesUnreadableCustomers(false)
                        .build()),
                (summary, page) -> {
                    if (summary.hasListedVersion()) {
                        checkedVersion[0] = OptionalLong.of(summary.getListedVersion());
                    }
                    for (BackupPart part : page.getPartsList()) {
                        Digest.joinHalves(part.getCounterpartDigestsList()).stream()
                                .filter(restoredDigests::contains)
                                .forEach(counterparts::add);
                        if (transactions.size() < MAX_FINDING_COUNT
                                && !isPeriodOfUnfinishedRestore(summary.getHeader(), part)
                                && (!part.hasAfterTime() || part.getDecisionTime() > state.getTime())) {
                            checkPart(summary, part, transactions);
                        }
                    }
                });
        return new Result(transactions, checkedVersion[0], counterparts, bounds);
    }

    /** The feed omits the changes of an unfinished restore, so they look like unknown writes. The customer is refused meanwhile. */
    static boolean isPeriodOfUnfinishedRestore(CustomerHeader header, BackupPart part) {
        return part.hasAfterTime()
                && part.getDecisionTime() == header.getCommitTime()
                && Quarantine.getReasons(header.getPlacement())
                        .contains(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE);
    }

    private void checkPart(BackupCustomer summary, BackupPart part, List<String> transactions) {
        if (part.getDecisionTime() > bounds.startTime && !part.getIsUnknown()) {
            // The command may have restored a counterpart before this transaction, which then keeps its part.
            transactions.add("the transaction of " + HybridTimes.formatTime(part.getDecisionTime())
                    + ", which ran during the command");
            return;
        }
        List<String> names = new ArrayList<>();
        for (Digest counterpart : Digest.joinHalves(part.getCounterpartDigestsList())) {
            if (!restoredDigests.contains(counterpart)) {
                BackupCustomer other = lister.readCounterpart(counterpart, part.getDecisionTime());
                if (!hasPresence(summary, other, part)) {
                    names.add(describeCustomer(counterpart, other));
                }
            } else if (part.getDecisionTime() <= lister.time()) {
                // An earlier restore or a recovery can have removed the part from only one of the two states.
                BackupCustomer other = lister.readCounterpart(counterpart, part.getDecisionTime());
                if (other.getPartsList().stream()
                                .anyMatch(each -> each.getPresenceInState() != part.getPresenceInState())
                        || (other.getStateIncarnation() > summary.getStateIncarnation()
                                && mayHaveLostPart(other, part))) {
                    transactions.add(PartLister.describePart(part, List.of(describeCustomer(counterpart, other)))
                            + ", which may be in only one of their states at that time, so use another time");
                }
            }
        }
        if (part.getIsUnknown() || !names.isEmpty()) {
            transactions.add(PartLister.describePart(part, names));
        }
    }

    /** Returns whether the recovery that may have lost {@code part} can also have lost that of {@code other} before the agent read it. */
    private static boolean mayHaveLostPart(BackupCustomer other, BackupPart part) {
        return other.getPartsCount() == 0
                && part.getPresenceInState() != PartPresence.PART_PRESENCE_ABSENT
                && part.getPresenceOnNodes() == PartPresence.PART_PRESENCE_UNCERTAIN;
    }

    private static String describeCustomer(Digest digest, BackupCustomer customer) {
        return customer.getRecordsCount() > 0
                ? customer.getRecords(0).getValue().toStringUtf8()
                : "the customer with digest " + digest;
    }

    /** The history of {@code other} is erased, so neither a restore nor a recovery may lie between the state of {@code summary} and its departure. */
    private static boolean hasLeftWithPart(BackupCustomer summary, BackupCustomer other, BackupPart part) {
        return other.getHeader().getPlacement().getMovesList().stream()
                .filter(move -> move.getDepartureTime() >= part.getDecisionTime())
                .allMatch(move -> Floors.getIncarnation(move.getDepartureVersion()) <= summary.getStateIncarnation()
                        && (move.getDepartureTime() <= summary.getTime() || !summary.getPrecedesRestore()));
    }

    /** Returns whether {@code other} is as the restore leaves {@code part}. One without a part has only read, unless the agent lags. */
    private boolean hasPresence(BackupCustomer summary, BackupCustomer other, BackupPart part) {
        PartPresence expected = part.getPresenceInState();
        if (PartLister.findDepartureTime(other.getHeader()) >= part.getDecisionTime()) {
            return expected == PartPresence.PART_PRESENCE_APPLIED && hasLeftWithPart(summary, other, part);
        }
        return other.getMatch() != BackupMatch.BACKUP_MATCH_NONE
                && !mayHaveLostPart(other, part)
                && (other.getPartsCount() > 0 || part.getDecisionTime() <= bounds.restorePoint)
                && other.getPartsList().stream()
                        .allMatch(each -> expected != PartPresence.PART_PRESENCE_UNCERTAIN
                                && each.getPresenceOnNodes() == expected);
    }
}
