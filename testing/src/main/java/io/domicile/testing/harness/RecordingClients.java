package io.domicile.testing.harness;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.history.Call;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** One application client, admin client and HTTP caller per region, and the history of their calls. */
final class RecordingClients implements AutoCloseable {
    private static final int HTTP_PERCENT = 10;

    private final Topology topology;
    private final RunLog log;
    private final Map<String, HttpCaller> httpCallers = new HashMap<>();
    private final EventLoopGroup loop = EventLoops.createGroup("harness-client", 1);
    private final Map<String, DomicileClient> appClients = new HashMap<>();
    private final Map<String, DomicileClient> adminClients = new HashMap<>();
    private final List<Call> history = new ArrayList<>();

    RecordingClients(ClusterDirectory directory, RunLog log) throws SSLException {
        this.log = log;
        // Every fault makes each client warn about its connections, which would bury the run's own output.
        ((Logger) LoggerFactory.getLogger(DomicileClient.class.getPackageName())).setLevel(Level.ERROR);
        topology = directory.topology();
        for (Topology.Location location : topology.listRegions()) {
            String region = location.getRegion().name();
            appClients.put(region, openClient(directory, region, Role.APP));
            adminClients.put(region, openClient(directory, region, Role.ADMIN));
            httpCallers.put(region, new HttpCaller(directory.getCredentialFiles(region, Role.APP)));
        }
    }

    List<String> listJurisdictions() {
        return topology.jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList();
    }

    String chooseJurisdiction(RandomGenerator random) {
        return listJurisdictions().get(random.nextInt(topology.jurisdictions().size()));
    }

    String chooseRegion(String jurisdiction, RandomGenerator random) {
        return topology.findJurisdiction(jurisdiction)
                .orElseThrow()
                .regions()
                .get(random.nextInt(Topology.REGION_COUNT))
                .name();
    }

    /** Returns the admin client of a random region. Its calls are not recorded. */
    DomicileClient chooseAdminClient(String jurisdiction, RandomGenerator random) {
        return Objects.requireNonNull(adminClients.get(chooseRegion(jurisdiction, random)));
    }

    /** Calls from a random region of {@code jurisdiction}, whose name becomes the call's client. */
    Response executeRequest(String jurisdiction, TestCustomer customer, Request request, RandomGenerator random) {
        String region = chooseRegion(jurisdiction, random);
        DomicileClient client =
                Objects.requireNonNull((request.hasStartMove() ? adminClients : appClients).get(region));
        String customerId = customer.getId().intern();
        boolean usesHttp = HttpCaller.supportsRequest(request) && random.nextInt(100) < HTTP_PERCENT;
        long invokeNanos = System.nanoTime();
        Response response = usesHttp
                ? Objects.requireNonNull(httpCallers.get(region))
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
        httpCallers.values().forEach(HttpCaller::close);
        appClients.values().forEach(DomicileClient::close);
        adminClients.values().forEach(DomicileClient::close);
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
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
