package io.domicile.cli.transfer;

import io.domicile.cli.console.Console;
import io.domicile.client.DomicileClient;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.StoredRecord;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import picocli.CommandLine;

/** Runs the production {@link BackupRestorer} on the caller's thread, with one client and without connections. */
public final class SimulatedRestorer implements BackupRestorer.StepRunner {
    /** Replaces the connection to a backup agent. */
    public interface Agent {
        /** Returns all parts of the restored state as one, with the system records. */
        BackupCustomer readState(Digest digest);

        List<StoredRecord> listUserRecords(BackupCustomer state);

        RestoreAudit createAudit(Set<Digest> digests);
    }

    private final DomicileClient client;
    private final IntConsumer stepListener;
    private int passIndex = -1;

    /** {@code stepListener} runs before each step of a customer. Its argument is 0 for the previews, and counts the later passes. */
    public SimulatedRestorer(DomicileClient client, IntConsumer stepListener) {
        this.client = client;
        this.stepListener = stepListener;
    }

    /** Throws the {@code CommandException} with which the command would exit. */
    public void restoreCustomers(List<String> customerIds, List<String> options, Agent agent, RandomGenerator random) {
        PrintStream output = new PrintStream(OutputStream.nullOutputStream());
        Console console = new Console(InputStream.nullInputStream(), output, output);
        BackupReader reader = new BackupReader(null, console, null, null, true, BackupReader.DepartedStates.NONE) {
            @Override
            State readCustomer(DomicileClient client, String customerId) {
                BackupCustomer state = agent.readState(client.computeDigest(customerId));
                return new State(state, agent.listUserRecords(state).iterator(), state.getRecordsList()::iterator);
            }

            @Override
            RestoreAudit createAudit(DomicileClient client, Set<Digest> digests) {
                return agent.createAudit(digests);
            }
        };
        CommandLine.populateCommand(new BackupRestorer(), options.toArray(String[]::new))
                .restoreCustomers(console, new LinkedHashSet<>(customerIds), this, reader, random);
    }

    @Override
    public <T> T routeClient(String customerId, Function<DomicileClient, T> step) {
        stepListener.accept(passIndex);
        return step.apply(client);
    }

    @Override
    public <T, R> List<R> runSteps(Collection<T> inputs, Function<T, R> step) {
        passIndex++;
        return inputs.stream().map(step).toList();
    }
}
