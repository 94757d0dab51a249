package io.domicile.testing.harness;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.PartCalls;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** One application client, admin client and HTTP caller per region, and the history of their calls. */
final class RecordingClients implements AutoCloseable {
    private static final int HTTP_PERCENT = 10;

    /** The clients of one region. Each recorded call holds the read lock, and the write lock is never released. */
    private record RegionClients(
            String name, DomicileClient app, DomicileClient admin, HttpCaller http, ReadWriteLock lock) {
        void closeClients() {
            http.close();
            app.close();
            admin.close();
        }
    }

    /** The initial topology. */
    private final Topology topology;

    private final boolean replacesRegions;
    private final RunLog log;
    private final EventLoopGroup loop = EventLoops.createGroup("harness-client", 1);
    private final Map<String, RegionClients> clientsByInitialRegion = new ConcurrentHashMap<>();
    private final List<Call> history = new ArrayList<>();

    RecordingClients(ClusterDirectory directory, boolean replacesRegions, RunLog log) throws SSLException {
        this.replacesRegions = replacesRegions;
        this.log = log;
        // Every fault makes each client warn about its connections, which would bury the run's own output.
        ((Logger) LoggerFactory.getLogger(DomicileClient.class.getPackageName())).setLevel(Level.ERROR);
        topology = directory.topology();
        for (Topology.Location location : topology.listRegions()) {
            openRegion(directory, location.getRegion().name());
        }
    }

    /** Opens the clients of {@code region}, which succeed those of the region that it has replaced. */
    void openRegion(ClusterDirectory directory, String region) throws SSLException {
        Topology.Location location = directory.locateRegion(region);
        clientsByInitialRegion.put(
                listInitialRegions(location.jurisdiction().name()).get(location.regionIndex()),
                new RegionClients(
                        region,
                        openClient(directory, region, Role.APP),
                        openClient(directory, region, Role.ADMIN),
                        new HttpCaller(directory.getCredentialFiles(region, Role.APP)),
                        new ReentrantReadWriteLock(true)));
    }

    /** Waits for the calls from a replaceable {@code region}, and closes its clients. Later calls use other regions. */
    void closeRegion(String region) {
        for (RegionClients clients : clientsByInitialRegion.values()) {
            if (clients.name().equals(region)) {
                clients.lock().writeLock().lock();
                clients.closeClients();
            }
        }
    }

    /** Returns the one region of {@code jurisdiction} that may be replaced. Its index differs between jurisdictions. */
    String getReplaceableRegion(String jurisdiction) {
        return getClients(listInitialRegions(jurisdiction).get(getReplaceableIndex(jurisdiction)))
                .name();
    }

    List<String> listJurisdictions() {
        return topology.jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList();
    }

    String chooseJurisdiction(RandomGenerator random) {
        return listJurisdictions().get(random.nextInt(topology.jurisdictions().size()));
    }

    /** Returns a random region that is never replaced, so its name and its certificates stay valid. */
    String chooseRegion(String jurisdiction, RandomGenerator random) {
        List<String> regions = new ArrayList<>(listInitialRegions(jurisdiction));
        if (replacesRegions) {
            regions.remove(getReplaceableIndex(jurisdiction));
        }
        return regions.get(random.nextInt(regions.size()));
    }

    /** Returns the admin client of a region from {@link #chooseRegion}. Its calls are not recorded. */
    DomicileClient chooseAdminClient(String jurisdiction, RandomGenerator random) {
        return getClients(chooseRegion(jurisdiction, random)).admin();
    }

    /** Calls from a random region of {@code jurisdiction}, whose name becomes the call's client. */
    Response executeRequest(String jurisdiction, TestCustomer customer, Request request, RandomGenerator random)
            throws InterruptedException {
        return executeRequest(jurisdiction, customer.getId().intern(), request, random);
    }

    /** Runs one transaction across {@code customerIds}, and returns its results, of which a failure has none. */
    List<TransactionResult> executeParts(
            String jurisdiction, List<String> customerIds, List<Request> parts, RandomGenerator random) {
        String region = chooseRegion(jurisdiction, random);
        long invokeNanos = System.nanoTime();
        List<Response> responses = ClientAdapter.executeParts(getClients(region).app(), customerIds, parts);
        long completeNanos = System.nanoTime();
        synchronized (history) {
            int id = history.size();
            List<Request> requests = PartCalls.markRequests(id, parts);
            for (int index = 0; index < parts.size(); index++) {
                history.add(new Call(
                        id,
                        region,
                        customerIds.get(index),
                        invokeNanos,
                        completeNanos,
                        requests.get(index),
                        responses.get(index)));
            }
        }
        return responses.stream()
                .filter(Response::hasTransaction)
                .map(Response::getTransaction)
                .toList();
    }

    Response executeRequest(String jurisdiction, String customerId, Request request, RandomGenerator random)
            throws InterruptedException {
        while (true) {
            RegionClients clients =
                    getClients(listInitialRegions(jurisdiction).get(random.nextInt(Topology.REGION_COUNT)));
            // Only the variant with a timeout yields to a waiting writer.
            if (clients.lock().readLock().tryLock(0, TimeUnit.SECONDS)) {
                try {
                    return recordCall(clients, customerId, request, random);
                } finally {
                    clients.lock().readLock().unlock();
                }
            }
        }
    }

    private Response recordCall(RegionClients clients, String customerId, Request request, RandomGenerator random) {
        String region = clients.name();
        DomicileClient client = request.hasStartMove() ? clients.admin() : clients.app();

        boolean usesHttp = HttpCaller.supportsRequest(request) && random.nextInt(100) < HTTP_PERCENT;
        long invokeNanos = System.nanoTime();
        Response response = usesHttp
                ? clients.http()
                        .executeRequest(chooseHttpUrl(client.getTopology(), region, random), customerId, request)
                : ClientAdapter.executeRequest(client, customerId, request);
        long completeNanos = System.nanoTime();
        if (usesHttp) {
            log.incrementCounter(response.hasFailure() ? "http_calls_failed" : "http_calls_succeeded");
        }
        synchronized (history) {
            history.add(new Call(history.size(), region, customerId, invokeNanos, completeNanos, request, response));
        }
        return response;
    }

    List<Call> getHistory() {
        synchronized (history) {
            return List.copyOf(history);
        }
    }

    @Override
    public void close() {
        clientsByInitialRegion.values().forEach(RegionClients::closeClients);
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private int getReplaceableIndex(String jurisdiction) {
        return listJurisdictions().indexOf(jurisdiction);
    }

    private List<String> listInitialRegions(String jurisdiction) {
        return topology.findJurisdiction(jurisdiction).orElseThrow().regions().stream()
                .map(Topology.Region::name)
                .toList();
    }

    private RegionClients getClients(String initialRegion) {
        return Objects.requireNonNull(clientsByInitialRegion.get(initialRegion));
    }

    private static String chooseHttpUrl(Topology current, String region, RandomGenerator random) {
        List<Topology.Node> nodes = current.findRegion(region).orElseThrow().getRegion().nodes().stream()
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .toList();
        Topology.Node node = nodes.get(random.nextInt(nodes.size()));
        return "https://" + node.host() + ":" + node.httpPort();
    }

    private DomicileClient openClient(ClusterDirectory directory, String region, Role role) {
        return directory
                .createClientBuilder(region, role)
                .setEventLoopGroup(loop)
                .build();
    }
}
