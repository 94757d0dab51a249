package io.domicile.testing.simulation;

import io.domicile.cli.connection.AcknowledgedTime;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.transfer.SimulatedRestorer;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.SimulatedDispatcher;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupStates;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;

/** Runs {@code backup restore --yes} for one time against a simulated agent, and sometimes kills it between two steps. */
final class SimulatedRestoreCommand implements SimulatedRestorer.Agent {
    enum Result {
        /** A preview has failed for another reason than a partial transaction, so nothing was changed. */
        REFUSED,
        /** A preview has named a partial transaction, so nothing was changed. */
        PARTIAL_TRANSACTION,
        /** It has failed or was killed after the previews. */
        FAILED,
        RESTORED
    }

    private static final String ACCEPT_OPTION = "--accept-partial-transactions";
    private static final int CATCH_UP_TIMEOUT_MILLIS = 5_000;
    private static final int POLL_MILLIS = 100;
    private static final double KILL_PROBABILITY = 0.03;

    private final Environment environment;
    private final SimulatedBackupAgent agent;
    private final DomicileClient client;
    private final long time;
    private final SplittableRandom random;
    private final List<String> options = new ArrayList<>();
    private RestoreAudit.Bounds bounds;
    private boolean hasPassedPreviews;

    SimulatedRestoreCommand(
            Cluster cluster, byte[] clusterSecret, SimulatedBackupAgent agent, long time, SplittableRandom random) {
        environment = cluster.environment;
        this.agent = agent;
        this.time = time;
        this.random = random;
        options.addAll(List.of("--yes", "--at=" + time));
        SimulatedClient host = cluster.listClients(agent.jurisdiction).getFirst();
        client = SimulatedDispatcher.createClient(
                cluster.maps.getTopology(),
                clusterSecret,
                cluster.maps
                        .getMap(agent.jurisdiction)
                        .regions()
                        .get(host.machine.region)
                        .name(),
                host::submit,
                environment.events::runForMillis);
    }

    void acceptPartialTransactions() {
        options.add(ACCEPT_OPTION);
    }

    void requireVersion(long version) {
        options.add("--if-version=" + version);
    }

    /** {@code changeListener} runs after the previews, before the first change. */
    Result restoreCustomers(List<Customer> customers, Runnable changeListener) {
        hasPassedPreviews = false;
        SimulatedRestorer restorer = new SimulatedRestorer(client, passIndex -> {
            if (passIndex > 0 && !hasPassedPreviews) {
                hasPassedPreviews = true;
                changeListener.run();
            } else if (passIndex > 0 && Draws.drawChance(random, KILL_PROBABILITY)) {
                throw new CancellationException("the command is killed in pass " + passIndex);
            }
        });
        try {
            bounds = fetchBounds();
            restorer.restoreCustomers(customers.stream().map(Customer::id).toList(), options, this, random);
            return Result.RESTORED;
        } catch (BackupException e) {
            requireInjectedDamage(e);
            return classifyFailure(e);
        } catch (CommandException | CancellationException e) {
            return classifyFailure(e);
        } catch (CompletionException e) {
            if (e.getCause() instanceof DomicileException) {
                return classifyFailure(e);
            }
            throw e;
        }
    }

    private Result classifyFailure(RuntimeException error) {
        environment.trace(TraceLevel.EVENTS, () -> "RESTORE fails: " + error.getMessage());
        if (hasPassedPreviews) {
            return Result.FAILED;
        }
        return error.getMessage().contains(ACCEPT_OPTION) ? Result.PARTIAL_TRANSACTION : Result.REFUSED;
    }

    boolean hasState(Customer customer) {
        try {
            return isUsable(agent.readCustomer(customer.digest(), time));
        } catch (BackupException e) {
            requireInjectedDamage(e);
            return false;
        }
    }

    @Override
    public BackupCustomer readState(Digest digest) {
        BackupCustomer state = agent.readCustomer(digest, time);
        CommandException.requireArgument(isUsable(state), "the agent lacks the state of " + digest + " at " + time);
        return state;
    }

    @Override
    public List<StoredRecord> listUserRecords(BackupCustomer state) {
        return BackupChecker.listUserRecords(state);
    }

    @Override
    public RestoreAudit createAudit(Set<Digest> digests) {
        return new RestoreAudit(agent.createPageSource(), time, bounds, digests);
    }

    private void requireInjectedDamage(BackupException error) {
        Environment.require(agent.device.corrupted, Invariant.BACKUP, error::getMessage);
    }

    private static boolean isUsable(BackupCustomer state) {
        return state.getMatch() != BackupMatch.BACKUP_MATCH_NONE
                && (state.getMatch() != BackupMatch.BACKUP_MATCH_LATER || BackupStates.precedesFirstWrite(state))
                && state.getNextTime() == 0
                && !BackupStates.mayLackWrites(state);
    }

    private RestoreAudit.Bounds fetchBounds() {
        long acknowledgedTime = AcknowledgedTime.fetchTime(client);
        for (int millis = 0;
                millis < CATCH_UP_TIMEOUT_MILLIS && agent.createReport().getRestorePoint() < acknowledgedTime;
                millis += POLL_MILLIS) {
            environment.events.runForMillis(POLL_MILLIS);
        }
        return AcknowledgedTime.computeRestoreBounds(client, agent.createReport(), acknowledgedTime);
    }
}
