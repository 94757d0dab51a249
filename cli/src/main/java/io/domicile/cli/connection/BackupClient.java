package io.domicile.cli.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.DomicileException;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupRequest;
import io.domicile.protocol.wire.BackupVerification;
import io.domicile.server.admin.BackupHealth;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.net.HttpCall;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoopGroup;
import io.netty.util.NetUtil;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Calls one backup agent. It needs no running node. Thread-safe. */
public final class BackupClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofDays(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_THREAD_COUNT = 4;

    private final Topology topology;
    private final Topology.Backup backup;
    private final TlsContexts tls;
    private final EventLoopGroup loops;
    private final Queue<HttpCall> idleCalls = new ConcurrentLinkedQueue<>();

    /** {@code files} are those of an admin or a node of the agent's jurisdiction. */
    public BackupClient(Topology topology, Topology.Backup backup, CredentialFiles files) {
        this.topology = topology;
        this.backup = backup;
        tls = TlsContexts.createLocal(Credentials.load(files.ca(), files.cert(), files.key()));
        loops = EventLoops.createGroup(
                "backup", Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    }

    /** Connects to the agent called {@code name}, or else to that of {@link #selectAgent}. */
    public static BackupClient connectAgent(
            Router router, String jurisdiction, @Nullable String name, Predicate<BackupReport> isSufficient) {
        List<Topology.Backup> known = listAgents(router, jurisdiction, name);
        try {
            return connectListedAgent(router, jurisdiction, name, isSufficient);
        } catch (CommandException failure) {
            // The map of a cluster directory can be old.
            try {
                router.getClient(jurisdiction);
            } catch (DomicileException outage) {
                throw known.isEmpty() ? outage : failure;
            }
            if (listAgents(router, jurisdiction, name).equals(known)) {
                throw failure;
            }
            return connectListedAgent(router, jurisdiction, name, isSufficient);
        }
    }

    private static BackupClient connectListedAgent(
            Router router, String jurisdiction, @Nullable String name, Predicate<BackupReport> isSufficient) {
        List<Topology.Backup> backups = listAgents(router, jurisdiction, name);
        CommandException.requireArgument(
                !backups.isEmpty(),
                "jurisdiction " + jurisdiction + " has no backup agent"
                        + (name == null ? "; run 'backup add'" : " named '" + name + "'"));
        return selectAgent(
                router.getTopology(),
                backups,
                router.getCredentials(jurisdiction),
                isSufficient,
                /* requiresAll= */ false);
    }

    /**
     * Connects to the first of {@code backups} whose report {@code isSufficient}, or else to that with the newest restore point. The
     * list is not empty.
     *
     * @param requiresAll an agent that does not answer is an error, since it may have a newer restore point
     */
    public static BackupClient selectAgent(
            Topology topology,
            List<Topology.Backup> backups,
            CredentialFiles files,
            Predicate<BackupReport> isSufficient,
            boolean requiresAll) {
        CommandException failure = null;
        Topology.Backup newest = null;
        long newestTime = -1;
        for (Topology.Backup backup : backups) {
            BackupClient client = new BackupClient(topology, backup, files);
            try {
                BackupReport report = client.fetchReport();
                if (backups.size() == 1 || isSufficient.test(report)) {
                    return client;
                } else if (report.getRestorePoint() > newestTime) {
                    newest = backup;
                    newestTime = report.getRestorePoint();
                }
            } catch (CommandException e) {
                failure = e;
            }
            client.close();
        }
        if (newest == null) {
            throw Objects.requireNonNull(failure);
        } else if (requiresAll && failure != null) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "%s; start it, since it may have a newer restore point, or accept that of %s with --agent %s"
                            .formatted(failure.getMessage(), HybridTimes.formatTime(newestTime), newest.name()),
                    failure);
        }
        return new BackupClient(topology, newest, files);
    }

    /** Returns the test of whether an agent can restore {@code time}. With null, none passes, so the newest is selected. */
    public static Predicate<BackupReport> coversTime(@Nullable Long time) {
        return report -> time != null && report.getEarliestTime() <= time && time <= report.getRestorePoint();
    }

    public Topology.Backup getAgent() {
        return backup;
    }

    public String getName() {
        return backup.name();
    }

    /** Its restore point is 0 until the first backup is complete. */
    public BackupReport fetchReport() {
        return BackupHealth.mergeReports(callShards(
                index -> BackupRequest.newBuilder().setReportedShard(index), BackupReport.parser(), REQUEST_TIMEOUT));
    }

    /** Returns the first report whose restore point is at least {@code time}, or else the last one within {@code timeout}. */
    public BackupReport waitForTime(long time, Duration timeout, Consumer<String> progress) {
        AtomicReference<BackupReport> last = new AtomicReference<>(BackupReport.getDefaultInstance());
        ProgressThrottle throttle = new ProgressThrottle(progress);
        Polling.waitUntil(timeout, POLL_INTERVAL, () -> {
            BackupReport report = fetchReport();
            last.set(report);
            throttle.reportProgress(() -> "waiting: " + describeDelay(report));
            return report.getRestorePoint() >= time;
        });
        return Objects.requireNonNull(last.get());
    }

    public String describeDelay(BackupReport report) {
        return "backup agent " + backup.name()
                + (report.getRestorePoint() == 0
                        ? " has stored " + (report.getStoredBytes() >> 20) + " MiB of its first backup"
                        : " has reached " + HybridTimes.formatTime(report.getRestorePoint()))
                + (report.getProblem().isEmpty() ? "" : ", and is stalled: " + report.getProblem());
    }

    /** Passes {@code progress} a warning if the states at {@code time} may lack changes. */
    public void warnIfUnproven(BackupReport report, long time, Consumer<String> progress) {
        if (time <= report.getUnprovenTime()) {
            progress.accept(
                    "warning: backup agent %s has its states up to %s from release 0.4.0, which skipped changes if a node's records were damaged"
                            .formatted(backup.name(), HybridTimes.formatTime(report.getUnprovenTime())));
        }
    }

    /** Makes every shard read all its files. */
    public List<BackupVerification> verifyRepository() {
        return callShards(
                index -> BackupRequest.newBuilder().setVerifiedShard(index),
                BackupVerification.parser(),
                VERIFICATION_TIMEOUT);
    }

    /** Sends {@code query}. The result waits for the answer. */
    public Supplier<BackupPage> requestPage(BackupQuery query) {
        CompletableFuture<HttpCall.Result> result =
                sendRequest(BackupRequest.newBuilder().setQuery(query), REQUEST_TIMEOUT);
        return () -> awaitResult(result, BackupPage.parser());
    }

    /** Iterates over the parts of the customers of {@code query}. It requests each page when the previous one arrives. */
    public Iterator<BackupCustomer> readCustomers(BackupQuery query) {
        return new Iterator<>() {
            private @Nullable Supplier<BackupPage> nextPage = requestPage(query);
            private Iterator<BackupCustomer> parts = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!parts.hasNext() && nextPage != null) {
                    BackupPage page = nextPage.get();
                    nextPage = page.hasNext() ? requestPage(page.getNext()) : null;
                    parts = page.getCustomersList().iterator();
                }
                return parts.hasNext();
            }

            @Override
            public BackupCustomer next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return parts.next();
            }
        };
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The threads are daemons.
    public void close() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private static List<Topology.Backup> listAgents(Router router, String jurisdiction, @Nullable String name) {
        return listAgents(router.getTopology().findJurisdiction(jurisdiction).orElseThrow(), name);
    }

    /** Lists the active agents of {@code map}, or only the one called {@code name}. */
    public static List<Topology.Backup> listAgents(Topology.Jurisdiction map, @Nullable String name) {
        return map.listActiveBackups().stream()
                .filter(backup -> name == null || backup.name().equals(name))
                .toList();
    }

    private <T> List<T> callShards(
            IntFunction<BackupRequest.Builder> requestFactory, Parser<T> parser, Duration timeout) {
        List<CompletableFuture<HttpCall.Result>> results = IntStream.range(0, topology.shardCount())
                .mapToObj(index -> sendRequest(requestFactory.apply(index), timeout))
                .toList();
        return results.stream().map(result -> awaitResult(result, parser)).toList();
    }

    private CompletableFuture<HttpCall.Result> sendRequest(BackupRequest.Builder request, Duration timeout) {
        return HttpCall.sendRequest(loops.next(), tls, backup, request.build(), idleCalls)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private <T> T awaitResult(CompletableFuture<HttpCall.Result> future, Parser<T> parser) {
        try {
            HttpCall.Result result = future.join();
            if (result.status() != HttpURLConnection.HTTP_OK) {
                ProblemJson problem = StrictJson.parse(result.body(), ProblemJson.class);
                throw new CommandException(problem.code(), "backup agent " + backup.name() + ": " + problem.detail());
            }
            return parser.parseFrom(result.body());
        } catch (CompletionException | InvalidProtocolBufferException e) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "backup agent %s does not answer at %s: %s"
                            .formatted(
                                    backup.name(),
                                    NetUtil.toSocketAddressString(backup.host(), backup.port()),
                                    AdminClient.describeError(e)),
                    e);
        }
    }
}
