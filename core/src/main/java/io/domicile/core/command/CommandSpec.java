package io.domicile.core.command;

import static io.domicile.core.command.Blocker.ABSENT;
import static io.domicile.core.command.Blocker.FROZEN;
import static io.domicile.core.command.Blocker.LOCKED_FOR_READS;
import static io.domicile.core.command.Blocker.LOCKED_FOR_WRITES;
import static io.domicile.core.command.Blocker.LOST;
import static io.domicile.core.command.Blocker.OPEN_TRANSACTIONS;
import static io.domicile.core.command.Blocker.OVERDUE_WRITE;
import static io.domicile.core.command.Blocker.PREPARED;
import static io.domicile.core.command.Blocker.QUARANTINED;
import static io.domicile.core.command.Blocker.REPAIR_PENDING;
import static io.domicile.core.command.Blocker.ROLLED_BACK;
import static io.domicile.core.command.Blocker.SEARCH_PENDING;
import static io.domicile.core.command.Blocker.UNUSED_ID;
import static io.domicile.core.command.Blocker.VERSION_LIMIT;
import static io.domicile.core.command.BlockerSet.NONE;
import static io.domicile.core.command.BlockerSet.READS;
import static io.domicile.core.command.BlockerSet.REPLACEMENTS;
import static io.domicile.core.command.BlockerSet.RESIDENCE;
import static io.domicile.core.command.BlockerSet.WRITES;

import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Request;

/**
 * One row per command on a customer: its evaluator, its use of records, and the states that block it.
 *
 * <p>{@code SEARCH_PENDING} blocks each command that could use half of a transaction, or remove a link or a quarantine.
 */
public enum CommandSpec {
    READ_TRANSACTION(Family.READ, RecordUse.REQUIRED, READS.with(SEARCH_PENDING)),
    SCAN(Family.READ, RecordUse.REQUIRED, READS.with(SEARCH_PENDING)),
    READ_CUSTOMER_CHANGES(Family.READ, RecordUse.REQUIRED, READS),
    LIST_HOLDS(Family.READ, RecordUse.OPTIONAL, READS.without(LOST, QUARANTINED)),
    /** Also a probe. */
    LOCATE(Family.READ, RecordUse.UNUSED, RESIDENCE),

    WRITE_TRANSACTION(Family.RECORD_WRITE, RecordUse.REQUIRED, WRITES.with(SEARCH_PENDING)),
    /** A part first looks for its stored result. Its evaluator then decides whether it waits for a lock, or fails. */
    TRANSACTION_PART(
            Family.PART, RecordUse.REQUIRED, WRITES.with(SEARCH_PENDING).without(LOCKED_FOR_WRITES)),

    CREATE_CUSTOMER(
            Family.PLACEMENT, RecordUse.REQUIRED, WRITES.with(SEARCH_PENDING).without(UNUSED_ID)),
    /** A creation whose client withholds the idempotency key until it knows that the customer is new or resident. */
    CREATE_WITHOUT_KEY(Family.KEY_REQUEST, RecordUse.REQUIRED, NONE.with(SEARCH_PENDING, PREPARED, LOST, ABSENT)),
    REHOME(Family.PLACEMENT, RecordUse.REQUIRED, WRITES),
    MOVE(Family.PLACEMENT, RecordUse.REQUIRED, WRITES.with(SEARCH_PENDING)),
    PURGE(Family.PLACEMENT, RecordUse.REQUIRED, WRITES),
    ERASE(
            Family.PLACEMENT,
            RecordUse.UNUSED,
            REPLACEMENTS.with(OPEN_TRANSACTIONS).without(LOST)),
    PUT_HOLD(Family.PLACEMENT, RecordUse.REQUIRED, WRITES.without(QUARANTINED)),
    REMOVE_HOLD(Family.PLACEMENT, RecordUse.OPTIONAL, WRITES.without(LOST, QUARANTINED)),
    IMPORT_KEYS(Family.PLACEMENT, RecordUse.REQUIRED, WRITES),
    RELEASE_CUSTOMER(
            Family.PLACEMENT, RecordUse.REQUIRED, WRITES.with(SEARCH_PENDING).without(QUARANTINED)),
    PREPARE_RESTORE(
            Family.PLACEMENT,
            RecordUse.UNUSED,
            REPLACEMENTS.with(LOCKED_FOR_WRITES).without(LOST)),
    RESTORE_FIRST_PART(Family.PLACEMENT, RecordUse.REPLACED, REPLACEMENTS.with(REPAIR_PENDING, OPEN_TRANSACTIONS)),
    /** It clears nothing, so the decisions that the first part has kept may stay open. */
    RESTORE_LATER_PART(Family.PLACEMENT, RecordUse.REPLACED, REPLACEMENTS.with(REPAIR_PENDING, LOCKED_FOR_WRITES)),

    GET_MOVE(Family.MOVE_REFERENCE, RecordUse.UNUSED, NONE),
    ABORT_MOVE(Family.MOVE_REFERENCE, RecordUse.OPTIONAL, NONE),
    SCAN_DUPLICATE(Family.DUPLICATE, RecordUse.REQUIRED, NONE.with(SEARCH_PENDING)),
    ERASE_DUPLICATE(Family.DUPLICATE, RecordUse.UNUSED, NONE),
    /** Its evaluator states which of its steps need the records. */
    TRANSACTION_CONTROL(Family.CONTROL, RecordUse.REQUIRED, NONE),
    TRANSACTION_AUDIT(Family.AUDIT, RecordUse.REQUIRED, NONE),
    SHARE_TIME(Family.TIME, RecordUse.REQUIRED, NONE);

    /** The commands that share a {@link CommandEvaluator}. */
    public enum Family {
        READ,
        RECORD_WRITE,
        PART,
        PLACEMENT,
        KEY_REQUEST,
        MOVE_REFERENCE,
        DUPLICATE,
        CONTROL,
        AUDIT,
        TIME
    }

    /** How a command treats damaged records. */
    private enum RecordUse {
        /** It waits for a repair, and fails if the records are lost on every replica. */
        REQUIRED(NONE),
        /** It waits for a repair. An erasure may need it first, so it runs without lost records, whose intent cannot complete. */
        OPTIONAL(NONE.with(LOCKED_FOR_READS, OVERDUE_WRITE, LOCKED_FOR_WRITES)),
        UNUSED(NONE),
        /** It is the only way to serve a customer with lost records again, so it waits for no other change then. */
        REPLACED(NONE.with(ROLLED_BACK, LOCKED_FOR_WRITES, FROZEN, VERSION_LIMIT));

        private final int ignoredMask;

        RecordUse(BlockerSet ignoredWithLostRecords) {
            ignoredMask = ignoredWithLostRecords.mask();
        }
    }

    private final Family family;
    private final RecordUse recordUse;
    private final int blockerMask;

    CommandSpec(Family family, RecordUse recordUse, BlockerSet blockers) {
        this.family = family;
        this.recordUse = recordUse;
        blockerMask = blockers.mask();
    }

    /** Returns the row of a valid {@code request} on a customer. The switch has no default, so a new command needs a row. */
    public static CommandSpec classifyRequest(RequestView request) {
        return switch (request.getCommandCase()) {
            case TRANSACTION ->
                !request.isWrite() ? READ_TRANSACTION : request.hasPart() ? TRANSACTION_PART : WRITE_TRANSACTION;
            case SCAN -> request.getScan().getReadsDuplicate() ? SCAN_DUPLICATE : SCAN;
            case READ_CUSTOMER_CHANGES -> READ_CUSTOMER_CHANGES;
            case LIST_HOLDS -> LIST_HOLDS;
            case LOCATE, PROBE -> LOCATE;
            case CREATE_CUSTOMER -> withholdsKey(request.toMessage()) ? CREATE_WITHOUT_KEY : CREATE_CUSTOMER;
            case REHOME -> REHOME;
            case START_MOVE -> classifyMove(request.toMessage());
            case PUT_HOLD -> PUT_HOLD;
            case REMOVE_HOLD -> REMOVE_HOLD;
            case IMPORT_KEYS -> IMPORT_KEYS;
            case RELEASE_CUSTOMER -> RELEASE_CUSTOMER;
            case PREPARE_RESTORE -> PREPARE_RESTORE;
            case RESTORE_RECORDS -> classifyRestore(request.toMessage());
            case GET_MOVE -> GET_MOVE;
            case ABORT_MOVE -> ABORT_MOVE;
            case ERASE_DUPLICATE -> ERASE_DUPLICATE;
            case TRANSACTION_CONTROL -> TRANSACTION_CONTROL;
            case TRANSACTION_AUDIT -> TRANSACTION_AUDIT;
            case SHARE_TIME -> SHARE_TIME;
            case LIST_CUSTOMERS,
                    READ_CHANGES,
                    GET_SHARD_STATUS,
                    RETIRE_DISK,
                    GET_TOPOLOGY,
                    FORCE_REBUILD,
                    RENEW_LEASE,
                    RENEW_LEASES,
                    GET_NON_RESIDENTS,
                    EXCHANGE_ERASURES,
                    COMMAND_NOT_SET ->
                throw new IllegalArgumentException("command " + request.getCommandCase() + " addresses no customer");
        };
    }

    public Family getFamily() {
        return family;
    }

    /** Returns whether the command cannot run on damaged records, which no replica can repair if {@code areRecordsLost}. */
    public boolean needsIntactRecords(boolean areRecordsLost) {
        return recordUse == RecordUse.REQUIRED || (recordUse == RecordUse.OPTIONAL && !areRecordsLost);
    }

    public boolean isBlockedBy(Blocker blocker) {
        return (blockerMask & blocker.getMask()) != 0;
    }

    int getBlockerMask(boolean areRecordsLost) {
        return areRecordsLost ? blockerMask & ~recordUse.ignoredMask : blockerMask;
    }

    private static boolean withholdsKey(Request creation) {
        return !creation.getIdempotencyKeyDigest().isEmpty()
                && creation.getIdempotencyKey().isEmpty()
                && creation.getExpectedPlacementVersion() == 0;
    }

    private static CommandSpec classifyMove(Request request) {
        return Requests.isErase(request) ? ERASE : request.getStartMove().getPurge() ? PURGE : MOVE;
    }

    private static CommandSpec classifyRestore(Request request) {
        return request.getRestoreRecords().getPreviousEpoch() == 0 ? RESTORE_FIRST_PART : RESTORE_LATER_PART;
    }
}
