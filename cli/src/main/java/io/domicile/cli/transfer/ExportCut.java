package io.domicile.cli.transfer;

import io.domicile.cli.connection.AcknowledgedTime;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupReport;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one state of all customers that an export writes. A first pass notes each customer's version, and the cut follows that pass. A
 * customer who still has its version when it is exported had that version at the cut. Any other is read from the backup, at a restore
 * point between the two passes, or else is rejected. Thread-safe.
 */
final class ExportCut implements AutoCloseable {
    private static final String ALTERNATIVE =
            "or accept halves of transactions across customers with --separate-states";

    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(30);

    /** The map has up to 43 bytes per customer, and half as many more while it grows. It may take half of the heap. */
    private static final int HEAP_BYTES_PER_CUSTOMER = 128;

    /** Each read takes a connection of the agent. */
    private static final int MAX_BACKUP_READS = 16;

    private final Semaphore readPermits = new Semaphore(MAX_BACKUP_READS);
    private final Console console;
    private final Supplier<Router> adminConnector;
    private final Long2LongMap versionsByDigest = new Long2LongOpenHashMap();
    private final Set<String> jurisdictions = new HashSet<>();
    private final Map<String, BackupReader> readersByJurisdiction = new ConcurrentHashMap<>();

    /** Why a jurisdiction with a backup agent has no reader. */
    private final Map<String, String> obstaclesByJurisdiction = new ConcurrentHashMap<>();

    private @Nullable Router adminRouter;

    /** {@code adminConnector} is called only if a jurisdiction has a backup agent. */
    ExportCut(Console console, Supplier<Router> adminConnector) {
        this.console = console;
        this.adminConnector = adminConnector;
    }

    static CommandException createMemoryFailure() {
        return CommandException.createInvalidArgument(
                "the heap is too small for one state of so many customers; raise -Xmx in DOMICILE_JAVA_OPTIONS, "
                        + ALTERNATIVE);
    }

    /** Notes a version that the customer has had in the jurisdiction of {@code client}. It may be outdated. */
    synchronized void addVersion(DomicileClient client, long digestLow, long version) {
        if (versionsByDigest.size() >= Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CUSTOMER) {
            throw createMemoryFailure();
        }
        jurisdictions.add(client.getJurisdiction());
        versionsByDigest.put(digestLow, version);
    }

    /** Ends the first pass. No customer may be exported before it returns, since a later commit could still get an earlier time. */
    synchronized void fixCut(Topology topology) {
        for (String jurisdiction : jurisdictions) {
            if (topology.findJurisdiction(jurisdiction).orElseThrow().backups().stream()
                    .anyMatch(agent -> !agent.retired())) {
                try {
                    connectBackup(jurisdiction);
                } catch (CommandException | DomicileException e) {
                    obstaclesByJurisdiction.put(jurisdiction, Problems.create(e).detail());
                }
            }
        }
    }

    private void connectBackup(String jurisdiction) {
        DomicileClient client = getAdminRouter().getClient(jurisdiction);
        long time = Retries.sendRequest(() -> fetchTime(client));
        try (BackupClient agent =
                BackupClient.connectAgent(getAdminRouter(), jurisdiction, null, BackupClient.coversTime(null))) {
            BackupReport report = agent.waitForTime(time, BACKUP_TIMEOUT, console::printProgress);
            if (report.getRestorePoint() < time) {
                throw new CommandException(CommandException.UNAVAILABLE, agent.describeDelay(report));
            }
            BackupReader reader = new BackupReader(
                    getAdminRouter(), console, agent.getName(), null, false, BackupReader.DepartedStates.EXACT);
            reader.fixTime(client);
            readersByJurisdiction.put(jurisdiction, reader);
        }
    }

    private static long fetchTime(DomicileClient client) {
        try {
            return AcknowledgedTime.fetchTime(client);
        } catch (CompletionException e) {
            throw e.getCause() instanceof DomicileException cause ? cause : e;
        }
    }

    private synchronized Router getAdminRouter() {
        if (adminRouter == null) {
            adminRouter = adminConnector.get();
        }
        return adminRouter;
    }

    private synchronized boolean hasCustomer(long digestLow) {
        return versionsByDigest.containsKey(digestLow);
    }

    synchronized boolean hasVersion(long digestLow, long version) {
        return versionsByDigest.getOrDefault(digestLow, -1) == version;
    }

    /**
     * Starts to read a customer who has changed since the first pass.
     *
     * @throws DomicileException {@code customer_not_found} if the customer did not reside in {@code jurisdiction} at the cut
     */
    BackupReader.State readBackup(String jurisdiction, String customerId) {
        BackupReader reader = readersByJurisdiction.get(jurisdiction);
        if (reader == null) {
            String obstacle = obstaclesByJurisdiction.get(jurisdiction);
            throw new CommandException(
                    ErrorCode.CONDITION_FAILED.getCodeName(),
                    "the customer has changed during the export, and %s; stop its writes, %s"
                            .formatted(
                                    obstacle == null
                                            ? "no backup agent has its earlier state"
                                            : "its earlier state cannot be read from the backup (" + obstacle + ")",
                                    ALTERNATIVE));
        }
        DomicileClient client = getAdminRouter().getClient(jurisdiction);
        readPermits.acquireUninterruptibly();
        try {
            return BackupExporter.readState(reader, client, customerId);
        } catch (CommandException e) {
            boolean isNew = e.getCode().equals(ErrorCode.INVALID_ARGUMENT.getCodeName())
                    && !hasCustomer(client.computeDigest(customerId).low());
            throw isNew
                    ? new DomicileException(
                            ErrorCode.CUSTOMER_NOT_FOUND, "the customer was created or has arrived during the export")
                    : e;
        } finally {
            readPermits.release();
        }
    }

    @Override
    public synchronized void close() {
        readersByJurisdiction.values().forEach(BackupReader::close);
        if (adminRouter != null) {
            adminRouter.close();
        }
    }
}
