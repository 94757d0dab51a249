package io.domicile.cli.transfer;

import io.domicile.cli.connection.AcknowledgedTime;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.core.backup.BackupStates;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads customers from the backup agent of the jurisdiction in which each resides. Thread-safe. The simulator has a subclass. */
class BackupReader implements AutoCloseable {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

    /**
     * One state of a customer.
     *
     * @param summary the first part, without which {@code records} says nothing
     * @param records in key order
     * @param allRecordsReader reads that state again, with its system records
     */
    record State(
            BackupCustomer summary,
            Iterator<StoredRecord> records,
            Supplier<Iterator<StoredRecord>> allRecordsReader) {}

    /** Which states from before a customer's move abroad may be read. The source's agent keeps them until a later backup exists. */
    enum DepartedStates {
        NONE,
        /** That of the requested time. */
        EXACT,
        /** The last one up to the requested time, and no other state. */
        LAST,
        /** None. It reads the last state up to the requested time from before the last recovery. */
        BEFORE_RECOVERY
    }

    private record Agent(BackupClient client, long time, RestoreAudit.Bounds bounds) {}

    private final Router router;
    private final Console console;
    private final @Nullable String agentName;
    private final @Nullable Long time;
    private final boolean isForRestore;
    private final DepartedStates departedStates;
    private final Map<String, Agent> agentsByJurisdiction = new ConcurrentHashMap<>();

    /** Without a {@code time}, it reads each agent's restore point. */
    BackupReader(
            Router router,
            Console console,
            @Nullable String agentName,
            @Nullable Long time,
            boolean isForRestore,
            DepartedStates departedStates) {
        this.departedStates = departedStates;
        this.router = router;
        this.console = console;
        this.agentName = agentName;
        this.time = time;
        this.isForRestore = isForRestore;
    }

    /** Fails unless the backup has the state of the time, or no later one. For a restore, one who was created later has no records. A customer who has left fails with a hint. */
    State readCustomer(DomicileClient client, String customerId) {
        return readState(client, customerId, /* includesSystemRecords= */ false);
    }

    /** Like {@link #readCustomer}, but the system records follow the others. */
    State readAllRecords(DomicileClient client, String customerId) {
        return readState(client, customerId, /* includesSystemRecords= */ true);
    }

    /** Selects the time of all later reads in the jurisdiction of {@code client}, which its first read would do otherwise. */
    void fixTime(DomicileClient client) {
        agentsByJurisdiction.computeIfAbsent(client.getJurisdiction(), _ -> connectAgent(client));
    }

    /** Returns the audit of a restore of the customers with {@code digests}, in the jurisdiction of {@code client}. */
    RestoreAudit createAudit(DomicileClient client, Set<Digest> digests) {
        Agent agent = agentsByJurisdiction.computeIfAbsent(client.getJurisdiction(), _ -> connectAgent(client));
        return new RestoreAudit(agent.client::requestPage, agent.time, agent.bounds, digests);
    }

    private State readState(DomicileClient client, String customerId, boolean includesSystemRecords) {
        Digest digest = client.computeDigest(customerId);
        Agent agent = agentsByJurisdiction.computeIfAbsent(client.getJurisdiction(), _ -> connectAgent(client));
        boolean precedesRecovery = departedStates == DepartedStates.BEFORE_RECOVERY;
        Iterator<BackupCustomer> parts = agent.client.readCustomers(BackupQuery.newBuilder()
                .setTime(precedesRecovery && time == null ? Long.MAX_VALUE : agent.time)
                .setPrecedesRecovery(precedesRecovery)
                .setIsWallTime(time != null)
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setLastDigestHigh(digest.high())
                .setLastDigestLow(digest.low())
                .setCountsLaterWrites(isForRestore)
                .setIncludesSystemRecords(includesSystemRecords)
                .setReadsDepartedHistory(departedStates != DepartedStates.NONE && !precedesRecovery)
                .build());
        BackupCustomer first = parts.hasNext() ? parts.next() : BackupCustomer.getDefaultInstance();
        if (departedStates == DepartedStates.LAST) {
            requireDepartedState(agent, first, customerId);
        } else if (precedesRecovery) {
            requireStateBeforeRecovery(agent, first, customerId);
        } else {
            requireState(agent, first);
        }
        return new State(
                first,
                iterateRecords(first, parts),
                () -> readState(client, customerId, /* includesSystemRecords= */ true)
                        .records());
    }

    private static Iterator<StoredRecord> iterateRecords(BackupCustomer first, Iterator<BackupCustomer> parts) {
        return new Iterator<>() {
            private Iterator<StoredRecord> records = first.getRecordsList().iterator();
            private boolean isLastPart = first.getLast();

            @Override
            public boolean hasNext() {
                while (!records.hasNext() && !isLastPart) {
                    BackupCustomer part = parts.next();
                    records = part.getRecordsList().iterator();
                    isLastPart = part.getLast();
                }
                return records.hasNext();
            }

            @Override
            public StoredRecord next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return records.next();
            }
        };
    }

    @Override
    public void close() {
        agentsByJurisdiction.values().forEach(agent -> agent.client.close());
    }

    private Agent connectAgent(DomicileClient client) {
        BackupClient backup =
                BackupClient.connectAgent(router, client.getJurisdiction(), agentName, BackupClient.coversTime(time));
        boolean isPast = time != null && time <= HybridTimes.fromInstant(Instant.now());
        long neededTime = isForRestore ? AcknowledgedTime.fetchTime(client) : 0;
        BackupReport report = backup.waitForTime(
                Math.max(neededTime, time != null && isPast ? time : 0), CATCH_UP_TIMEOUT, console::printProgress);
        if (report.getRestorePoint() < neededTime) {
            console.printProgress("warning: " + backup.describeDelay(report) + ", so later writes are not counted");
        }
        RestoreAudit.Bounds bounds;
        try {
            bounds = AcknowledgedTime.computeRestoreBounds(client, report, neededTime);
        } catch (RuntimeException e) {
            backup.close();
            throw e;
        }
        Agent agent = new Agent(backup, time != null ? time : report.getRestorePoint(), bounds);
        backup.warnIfUnproven(report, agent.time, console::printProgress);
        return agent;
    }

    private void requireDepartedState(Agent agent, BackupCustomer customer, String customerId) {
        if (!customer.getPrecedesDeparture() || customer.getMatch() == BackupMatch.BACKUP_MATCH_LATER) {
            throw new DomicileException(
                    ErrorCode.CUSTOMER_NOT_FOUND,
                    "backup agent %s has no state up to %s from before a move of the customer; --region must be in the move's source"
                            .formatted(agent.client.getName(), HybridTimes.formatTime(agent.time)));
        }
        printStateTime(customer, customerId);
    }

    private void requireStateBeforeRecovery(Agent agent, BackupCustomer customer, String customerId) {
        if (!customer.getPrecedesRecovery()) {
            throw new DomicileException(
                    ErrorCode.CUSTOMER_NOT_FOUND,
                    "backup agent " + agent.client.getName() + " has no state of the customer from before a recovery");
        } else if (customer.getMatch() == BackupMatch.BACKUP_MATCH_LATER || customer.getNextTime() != 0) {
            requireState(agent, customer);
        }
        printStateTime(customer, customerId);
    }

    private void printStateTime(BackupCustomer customer, String customerId) {
        console.printProgress("%s has its state of %s, and no later write"
                .formatted(Console.escapeControlCharacters(customerId), HybridTimes.formatTime(customer.getTime())));
    }

    private void requireState(Agent agent, BackupCustomer customer) {
        String subject = "backup agent " + agent.client.getName();
        String stateTime = HybridTimes.formatTime(customer.getTime());
        if (customer.getMatch() == BackupMatch.BACKUP_MATCH_NONE
                || (customer.getPrecedesDeparture() && customer.getMatch() != BackupMatch.BACKUP_MATCH_EXACT)) {
            Placement placement = customer.getHeader().getPlacement();
            if (!placement.getHintJurisdiction().isEmpty() && !Customers.isResident(placement)) {
                throw OperatorCalls.createError(Requests.createFailure(
                                FailureCode.FAILURE_CODE_WRONG_JURISDICTION,
                                "the customer has left, so " + subject
                                        + (customer.getPrecedesDeparture()
                                                ? " has only the earlier states that --departed exports"
                                                : " has erased it"))
                        .toBuilder()
                        .setHintJurisdiction(placement.getHintJurisdiction())
                        .build());
            }
            throw new DomicileException(
                    ErrorCode.CUSTOMER_NOT_FOUND,
                    subject + " has no records of the customer"
                            + (placement.getArrivalAttempt() > placement.getSettledAttempt()
                                    ? "; try 'backup export --departed' in the source of its last move"
                                    : ""));
        } else if (customer.getMatch() == BackupMatch.BACKUP_MATCH_LATER
                && !(isForRestore && BackupStates.precedesFirstWrite(customer))) {
            throw CommandException.createInvalidArgument(
                    subject + " lacks the customer at that time; the next time that it has is " + stateTime);
        } else if (customer.getNextTime() != 0) {
            throw CommandException.createInvalidArgument(
                    "%s lacks the customer's history between %s and %s; use one of these times"
                            .formatted(subject, stateTime, HybridTimes.formatTime(customer.getNextTime())));
        } else if (BackupStates.mayLackWrites(customer)) {
            throw CommandException.createInvalidArgument(
                    "%s lacks the customer's writes after %s, which the nodes cannot send; use that time or an earlier one"
                            .formatted(subject, stateTime));
        }
    }
}
