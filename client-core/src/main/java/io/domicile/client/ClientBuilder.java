package io.domicile.client;

import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.transport.Connector;
import io.domicile.transport.EventLoops;
import io.domicile.transport.Identity;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Configures a {@link DomicileClient}. It needs credentials, and either endpoints or a topology. */
public final class ClientBuilder {
    /** Retries must end well before the nodes forget the request id. */
    private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofMillis(Limits.REQUEST_ID_RETENTION_MILLIS / 2);

    private List<String> endpoints = List.of();
    private List<Path> credentialFiles = List.of();
    private Duration requestTimeout = Duration.ofMillis(ClientSettings.DEFAULT.requestTimeoutMillis());
    private int ioThreadCount = 1;
    private int maxOutstandingRequests = ClientSettings.DEFAULT.maxOutstandingRequests();
    private @Nullable EventLoopGroup eventLoopGroup;
    private @Nullable Topology topology;
    private @Nullable TlsContexts sharedTls;
    private byte[] clusterSecret = {};
    private BooleanSupplier isolationCheck = () -> false;
    private boolean keepHome;

    ClientBuilder() {}

    /** Sets {@code host:port} of some nodes of the client's jurisdiction. One reachable node is enough. */
    public ClientBuilder setEndpoints(List<String> endpoints) {
        this.endpoints = List.copyOf(endpoints);
        return this;
    }

    /** Sets the PEM files, which the client reloads when they change. The certificate gives the client's jurisdiction, region and role. */
    public ClientBuilder setCredentials(Path caFile, Path certificateFile, Path keyFile) {
        this.credentialFiles = List.of(caFile, certificateFile, keyFile);
        return this;
    }

    /** Replaces {@link #setCredentials} with contexts whose certificates the caller can renew while the client runs. */
    public ClientBuilder setTlsContexts(TlsContexts tls) {
        this.sharedTls = tls;
        return this;
    }

    /** Sets the time limit of a request, retries included. The default is 4.5 s, and the maximum 60 s. */
    public ClientBuilder setRequestTimeout(Duration requestTimeout) {
        this.requestTimeout = requestTimeout;
        return this;
    }

    /** For a batch job: with true, every request has {@link RequestOptions#keepHome}. */
    public ClientBuilder setKeepHome(boolean keepHome) {
        this.keepHome = keepHome;
        return this;
    }

    /** Sets the number of I/O threads that the client starts. The default is 1. */
    public ClientBuilder setIoThreadCount(int ioThreadCount) {
        this.ioThreadCount = ioThreadCount;
        return this;
    }

    /**
     * Uses every loop of an epoll or NIO group, or a single loop, instead of own threads. Close the client before the
     * group. It needs artifact {@code domicile-client-core}, because {@code domicile-client} relocates Netty.
     */
    public ClientBuilder setEventLoopGroup(EventLoopGroup eventLoopGroup) {
        this.eventLoopGroup = eventLoopGroup;
        return this;
    }

    /** Sets how many requests may be unfinished before new ones fail as {@code overloaded}. The default is 100,000. */
    public ClientBuilder setMaxOutstandingRequests(int maxOutstandingRequests) {
        this.maxOutstandingRequests = maxOutstandingRequests;
        return this;
    }

    /**
     * For a gateway whose callers can use another one. While {@code isolationCheck} says that this machine is cut off, a
     * request fails at once if no replica in another region is reachable. The I/O threads call it every 10 ms.
     */
    public ClientBuilder setIsolationCheck(BooleanSupplier isolationCheck) {
        this.isolationCheck = isolationCheck;
        return this;
    }

    /** Supplies what the client otherwise learns from an endpoint, so that {@link #build} contacts no node. */
    public ClientBuilder setTopology(Topology topology, byte[] clusterSecret) {
        this.topology = topology;
        this.clusterSecret = clusterSecret.clone();
        return this;
    }

    /**
     * Creates the client. Without a topology, it waits until one endpoint has sent it.
     *
     * @throws DomicileException {@code invalid_argument} for bad settings, {@code unavailable} if no endpoint answers
     */
    public DomicileClient build() {
        validateSettings();
        if (sharedTls != null) {
            return startClient(sharedTls, () -> {});
        }
        CredentialReloader reloader;
        try {
            reloader = new CredentialReloader(credentialFiles);
        } catch (IllegalArgumentException e) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
        try {
            return startClient(reloader.getTls(), reloader::close);
        } catch (RuntimeException e) {
            reloader.close();
            throw e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the unused threads to end.
    private DomicileClient startClient(TlsContexts tls, Runnable closeAction) {
        if (eventLoopGroup != null) {
            return createClient(tls, eventLoopGroup, null, closeAction);
        }
        EventLoopGroup ownedGroup = EventLoops.createGroup("domicile-client", ioThreadCount);
        try {
            return createClient(tls, ownedGroup, ownedGroup, closeAction);
        } catch (RuntimeException e) {
            ownedGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw e;
        }
    }

    private DomicileClient createClient(
            TlsContexts tls, EventLoopGroup group, @Nullable EventLoopGroup ownedGroup, Runnable closeAction) {
        Connector connector = new Connector(tls);
        Topology clusterTopology = topology;
        byte[] secret = clusterSecret;
        if (clusterTopology == null) {
            Connector.ClusterDescription description = SeedResolver.describeCluster(connector, group.next(), endpoints);
            clusterTopology = description.getTopology();
            secret = description.getClusterSecret();
        }
        Identity identity = tls.getIdentity();
        Topology.Location location = clusterTopology
                .findRegion(identity.region())
                .filter(each -> each.jurisdiction().name().equals(identity.jurisdiction()))
                .orElseThrow(() -> new DomicileException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the certificate's region " + identity.region() + " is not in its jurisdiction "
                                + identity.jurisdiction()));
        List<EventExecutor> loops = new ArrayList<>();
        group.forEach(loops::add);
        ClientSettings settings = new ClientSettings(
                requestTimeout.toMillis(),
                Math.max(1, maxOutstandingRequests / loops.size()),
                ClientSettings.DEFAULT.maxOutstandingBytes(),
                ClientSettings.DEFAULT.maxCachedCustomers());
        SharedTopology sharedTopology = new SharedTopology(clusterTopology);
        List<IoWorker> workers = new ArrayList<>();
        for (EventExecutor loop : loops) {
            workers.add(new IoWorker(
                    (EventLoop) loop,
                    sharedTopology,
                    identity.region(),
                    settings,
                    tls,
                    Digester.computeFingerprint(secret),
                    isolationCheck));
        }
        Future<?> endpointWatch = topology == null
                ? SeedResolver.watchEndpoints(connector, group.next(), endpoints, sharedTopology)
                : null;
        Runnable fullCloseAction = () -> {
            if (endpointWatch != null) {
                endpointWatch.cancel(false);
            }
            closeAction.run();
        };
        DomicileClient client = new DomicileClient(
                sharedTopology,
                secret,
                location,
                new CallDispatcher(workers, ownedGroup, fullCloseAction),
                settings.requestTimeoutMillis());
        client.setKeepHome(keepHome);
        return client;
    }

    private void validateSettings() {
        require(sharedTls != null || !credentialFiles.isEmpty(), "the client needs credentials");
        require(topology != null || !endpoints.isEmpty(), "the client needs at least one endpoint");
        require(topology == null || clusterSecret.length > 0, "clusterSecret is empty");
        require(
                requestTimeout.compareTo(Duration.ofMillis(1)) >= 0
                        && requestTimeout.compareTo(MAX_REQUEST_TIMEOUT) <= 0,
                "requestTimeout must be from 1 ms to " + MAX_REQUEST_TIMEOUT.toSeconds() + " s, not " + requestTimeout);
        require(ioThreadCount >= 1, "ioThreadCount must be at least 1, not " + ioThreadCount);
        require(
                maxOutstandingRequests >= 1,
                "maxOutstandingRequests must be at least 1, not " + maxOutstandingRequests);
    }

    private static void require(boolean condition, String detail) {
        if (!condition) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, detail);
        }
    }
}
