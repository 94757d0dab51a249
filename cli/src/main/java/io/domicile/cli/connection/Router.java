package io.domicile.cli.connection;

import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.BlockingClient;
import io.domicile.client.ClientBuilder;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client per jurisdiction for which the user has credentials, opened on first use. It sends a request where the
 * customer resides, as an application's tiers would. Thread-safe.
 */
public final class Router implements AutoCloseable {
    /** Hints lead forward in time, so only concurrent moves make a chain longer than the jurisdiction count. */
    private static final int MAX_HINT_COUNT = 8;

    private final AtomicReference<Topology> topology;
    private final @Nullable String entryJurisdiction;
    private final Function<String, DomicileClient> clientFactory;
    private final Map<String, DomicileClient> clients = new ConcurrentHashMap<>();

    private final Function<String, CredentialFiles> credentialSource;
    private final Map<String, AdminClient> adminClients = new ConcurrentHashMap<>();

    /** Whether the first jurisdiction that is used becomes the only one. */
    private boolean isConfined;

    private volatile List<String> jurisdictions;

    private Router(
            Topology topology,
            List<String> jurisdictions,
            @Nullable String entryJurisdiction,
            Function<String, DomicileClient> clientFactory,
            Function<String, CredentialFiles> credentialSource) {
        this.credentialSource = credentialSource;
        this.topology = new AtomicReference<>(topology);
        this.jurisdictions = jurisdictions;
        this.entryJurisdiction = entryJurisdiction;
        this.clientFactory = clientFactory;
    }

    /** Returns a router for every jurisdiction. Its clients are in {@code entryRegion}, or else in the first region. */
    public static Router connectDirectory(
            ClusterDirectory directory,
            @Nullable String entryRegion,
            Role role,
            UnaryOperator<ClientBuilder> configure) {
        Topology topology = directory.topology();
        String entryJurisdiction = entryRegion == null
                ? null
                : directory.locateRegion(entryRegion).jurisdiction().name();
        List<String> names = topology.jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList();
        UnaryOperator<String> selectRegion = name -> entryRegion != null && name.equals(entryJurisdiction)
                ? entryRegion
                : topology.findJurisdiction(name)
                        .orElseThrow()
                        .regions()
                        .getFirst()
                        .name();
        Function<String, Role> selectRole = name -> directory.selectRole(selectRegion.apply(name), role);
        return new Router(
                topology,
                names,
                entryJurisdiction,
                name -> configure
                        .apply(directory.createClientBuilder(selectRegion.apply(name), selectRole.apply(name)))
                        .build(),
                name -> directory.getCredentialFiles(selectRegion.apply(name), selectRole.apply(name)));
    }

    /** Returns a router that owns {@code client} and never leaves its jurisdiction. */
    static Router wrapClient(DomicileClient client, CredentialFiles credentials) {
        String name = client.getJurisdiction();
        Router router = new Router(client.getTopology(), List.of(name), name, _ -> client, _ -> credentials);
        router.clients.put(name, client);
        return router;
    }

    /** Limits the router to the entry region's jurisdiction, or else to the first that it uses. It follows no hint. */
    Router confineToOneJurisdiction() {
        isConfined = true;
        if (entryJurisdiction != null) {
            selectJurisdiction(entryJurisdiction);
        }
        return this;
    }

    /** Makes {@code name} the only jurisdiction, if the router is confined and has not selected one yet. */
    public void selectJurisdiction(String name) {
        if (isConfined && jurisdictions.size() > 1) {
            synchronized (this) {
                if (jurisdictions.contains(name)) {
                    jurisdictions = List.of(name);
                }
            }
        }
    }

    /** Returns the jurisdiction, once there is only one that the router can use. */
    public Optional<String> findOnlyJurisdiction() {
        List<String> names = jurisdictions;
        return names.size() == 1 ? Optional.of(names.getFirst()) : Optional.empty();
    }

    /** Reads the map of {@code jurisdiction} from its admin API, for {@link #getTopology}. */
    public void refreshMap(String jurisdiction) {
        Topology.Jurisdiction map = getAdminClient(jurisdiction)
                .executeRequest(new AdminRequest.ReadMap(), Topology.class)
                .findJurisdiction(jurisdiction)
                .orElseThrow();
        topology.updateAndGet(known -> known.withJurisdiction(map));
    }

    /** Returns the newest maps that this router and its open clients know. */
    public Topology getTopology() {
        Topology merged = Objects.requireNonNull(topology.get());
        for (DomicileClient client : clients.values()) {
            merged = merged.withJurisdiction(client.getTopology()
                    .findJurisdiction(client.getJurisdiction())
                    .orElseThrow());
        }
        return merged;
    }

    /** Finds a node by name, asking the jurisdictions if it is newer than the known maps. */
    public Topology.Node findNode(String name) {
        for (String jurisdiction : jurisdictions) {
            if (getTopology().findNode(name).isEmpty()) {
                getClient(jurisdiction);
            }
        }
        return MapEdits.requireNode(getTopology(), name);
    }

    /** Returns the jurisdictions that an operator command covers: the entry region's, or else all. */
    public List<String> listSelectedJurisdictions() {
        return entryJurisdiction == null ? jurisdictions : List.of(entryJurisdiction);
    }

    /** Like {@link #listSelectedJurisdictions}, for a command that receives contents or customer ids. */
    public List<String> listJurisdictionsForContents() {
        List<String> names = listSelectedJurisdictions();
        if (isConfined && names.size() > 1) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "customer ids must stay in their jurisdiction, so select this machine's with --region");
        }
        return names;
    }

    /** Returns the jurisdictions for which there are credentials. */
    public List<String> listJurisdictions() {
        return jurisdictions;
    }

    /** Returns the client of {@code jurisdiction}, or fails with {@code wrong_jurisdiction} if there is none. */
    public DomicileClient getClient(String jurisdiction) {
        requireJurisdiction(jurisdiction);
        return clients.computeIfAbsent(jurisdiction, clientFactory);
    }

    private void requireJurisdiction(String jurisdiction) {
        selectJurisdiction(jurisdiction);
        if (!jurisdictions.contains(jurisdiction)) {
            throw new DomicileException(
                    ErrorCode.WRONG_JURISDICTION,
                    "the request belongs in jurisdiction %s, and this command stays in %s"
                            .formatted(jurisdiction, String.join(", ", jurisdictions)));
        }
    }

    /** Returns the client of the admin API of {@code jurisdiction}, or fails as {@link #getClient} does. */
    public AdminClient getAdminClient(String jurisdiction) {
        requireJurisdiction(jurisdiction);
        return adminClients.computeIfAbsent(
                jurisdiction, name -> new AdminClient(name, this::getTopology, credentialSource.apply(name)));
    }

    /** Returns the credentials for {@code jurisdiction}, or fails as {@link #getClient} does. */
    public CredentialFiles getCredentials(String jurisdiction) {
        requireJurisdiction(jurisdiction);
        return credentialSource.apply(jurisdiction);
    }

    /** Returns {@link #getAdminClient} of the jurisdiction that has the node. */
    public AdminClient getAdminClientOfNode(String nodeName) {
        int nodeId = findNode(nodeName).id();
        return getAdminClient(getTopology().locateNode(nodeId).jurisdiction().name());
    }

    /**
     * Sends {@code request} to the entry region or the issuer, and follows hints. If a jurisdiction is unavailable, it
     * tries the others, because the customer may have left that one.
     */
    public <T> T route(String customerId, Function<BlockingClient, T> request) {
        return routeClient(customerId, client -> request.apply(client.asBlocking()));
    }

    /** Like {@link #route}, and also for a digest. That names no issuer, so every jurisdiction is asked in turn. */
    public <T> T routeIdOrDigest(String customer, Function<BlockingClient, T> request) {
        if (!Digest.isHex(customer)) {
            return route(customer, request);
        }
        DomicileException outage = null;
        List<String> details = new ArrayList<>();
        for (String jurisdiction : jurisdictions) {
            try {
                return routeFrom(jurisdiction, customer, client -> request.apply(client.asBlocking()));
            } catch (DomicileException e) {
                switch (e.getCode()) {
                    case UNAVAILABLE -> outage = e;
                    case CUSTOMER_NOT_FOUND -> details.add(jurisdiction + ": " + e.getDetail());
                    default -> throw e;
                }
            }
        }
        throw outage != null ? outage : new DomicileException(ErrorCode.CUSTOMER_NOT_FOUND, String.join("; ", details));
    }

    /** Like {@link #route}, for a request that needs to know its client. */
    public <T> T routeClient(String customerId, Function<DomicileClient, T> request) {
        String start = entryJurisdiction == null ? getIssuer(customerId) : entryJurisdiction;
        Set<String> triedJurisdictions = new HashSet<>();
        Map<String, DomicileException> outages = new HashMap<>();
        while (true) {
            try {
                return followHints(start, customerId, jurisdiction -> {
                    triedJurisdictions.add(jurisdiction);
                    return sendUnlessUnavailable(jurisdiction, request, outages);
                });
            } catch (DomicileException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                start = Stream.concat(e.getHintJurisdiction().stream(), jurisdictions.stream())
                        .filter(name -> jurisdictions.contains(name) && !triedJurisdictions.contains(name))
                        .findFirst()
                        .orElseThrow(() -> e);
            }
        }
    }

    /** Starts in {@code firstJurisdiction} if there are credentials for it, and follows only definite hints. */
    public <T> T routeFrom(String firstJurisdiction, String customerId, Function<DomicileClient, T> request) {
        return followHints(
                firstJurisdiction, customerId, name -> request.apply(clients.computeIfAbsent(name, clientFactory)));
    }

    /** Waits for an unavailable jurisdiction only once, although later hints may lead back to it. */
    private <T> T sendUnlessUnavailable(
            String jurisdiction, Function<DomicileClient, T> request, Map<String, DomicileException> outages) {
        DomicileException outage = outages.get(jurisdiction);
        if (outage != null) {
            throw outage;
        }
        try {
            return request.apply(clients.computeIfAbsent(jurisdiction, clientFactory));
        } catch (DomicileException e) {
            if (e.getCode() == ErrorCode.UNAVAILABLE) {
                outages.put(jurisdiction, e);
            }
            throw e;
        }
    }

    private <T> T followHints(String firstJurisdiction, String customerId, Function<String, T> request) {
        selectJurisdiction(firstJurisdiction);
        // Any client refuses a malformed id or an unknown issuer with the right error.
        String jurisdiction = jurisdictions.contains(firstJurisdiction) ? firstJurisdiction : jurisdictions.getFirst();
        for (int hintCount = 0; ; hintCount++) {
            try {
                return request.apply(jurisdiction);
            } catch (DomicileException e) {
                String hint = e.getHintJurisdiction().orElse(getIssuer(customerId));
                if (e.getCode() != ErrorCode.WRONG_JURISDICTION
                        || isConfined
                        || hintCount == MAX_HINT_COUNT
                        || hint.equals(jurisdiction)
                        || !jurisdictions.contains(hint)) {
                    throw e;
                }
                jurisdiction = hint;
            }
        }
    }

    /** Returns the jurisdiction of {@code region}, or fails with {@code invalid_argument}. */
    public String getJurisdictionOfRegion(String region) {
        return ClusterDirectory.locateRegion(getTopology(), region)
                .jurisdiction()
                .name();
    }

    /** Returns the jurisdiction that starts {@code customerId}, or the empty string. */
    public static String getIssuer(String customerId) {
        return customerId.substring(0, Math.max(0, customerId.indexOf(':')));
    }

    @Override
    public void close() {
        clients.values().forEach(DomicileClient::close);
        adminClients.values().forEach(AdminClient::close);
    }
}
