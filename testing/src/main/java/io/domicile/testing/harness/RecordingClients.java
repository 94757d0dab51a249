package io.domicile.testing.harness;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.domicile.cli.deploy.ClusterDirectory;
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
import org.slf4j.LoggerFactory;

/** One application client and one admin client per region, with default settings, and the history of their calls. */
final class RecordingClients implements AutoCloseable {
    private final Topology topology;
    private final EventLoopGroup loop = EventLoops.createGroup("harness-client", 1);
    private final Map<String, DomicileClient> appClients = new HashMap<>();
    private final Map<String, DomicileClient> adminClients = new HashMap<>();
    private final List<Call> history = new ArrayList<>();

    RecordingClients(ClusterDirectory directory) {
        // Every fault makes each client warn about its connections, which would bury the run's own output.
        ((Logger) LoggerFactory.getLogger(DomicileClient.class.getPackageName())).setLevel(Level.ERROR);
        topology = directory.topology();
        for (Topology.Location location : topology.listRegions()) {
            String region = location.getRegion().name();
            appClients.put(region, openClient(directory, region, Role.APP));
            adminClients.put(region, openClient(directory, region, Role.ADMIN));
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
        long invokeNanos = System.nanoTime();
        Response response = ClientAdapter.executeRequest(client, customerId, request);
        long completeNanos = System.nanoTime();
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
        appClients.values().forEach(DomicileClient::close);
        adminClients.values().forEach(DomicileClient::close);
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private DomicileClient openClient(ClusterDirectory directory, String region, Role role) {
        return directory
                .createClientBuilder(region, role)
                .setEventLoopGroup(loop)
                .build();
    }
}
