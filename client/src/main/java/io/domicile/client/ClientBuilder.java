package io.domicile.client;

import io.domicile.protocol.Topology;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configures a {@link DomicileClient}. It needs credentials, and either endpoints or a topology. */
public final class ClientBuilder {
    private List<String> endpoints = List.of();
    private List<Path> credentialFiles = List.of();
    private Duration requestTimeout = Duration.ofMillis(4_500);
    private int ioThreadCount = 1;
    private int maxOutstandingRequests = 100_000;
    private @Nullable EventLoopGroup eventLoopGroup;
    private @Nullable Topology topology;
    private byte[] clusterSecret = {};

    ClientBuilder() {}

    /** Sets {@code host:port} of some nodes of the client's jurisdiction. One reachable node is enough. */
    public ClientBuilder setEndpoints(List<String> endpoints) {
        this.endpoints = List.copyOf(endpoints);
        return this;
    }

    /** Sets the PEM files. The certificate gives the client's jurisdiction, region and role. */
    public ClientBuilder setCredentials(Path caFile, Path certificateFile, Path keyFile) {
        this.credentialFiles = List.of(caFile, certificateFile, keyFile);
        return this;
    }

    /** Sets the time limit of a request, retries included. The default is 4.5 s, and the maximum 60 s. */
    public ClientBuilder setRequestTimeout(Duration requestTimeout) {
        this.requestTimeout = requestTimeout;
        return this;
    }

    /** Sets the number of I/O threads that the client starts. The default is 1. */
    public ClientBuilder setIoThreadCount(int ioThreadCount) {
        this.ioThreadCount = ioThreadCount;
        return this;
    }

    /** Uses every loop of an epoll group, or a single loop, instead of own threads. The caller shuts it down. */
    public ClientBuilder setEventLoopGroup(EventLoopGroup eventLoopGroup) {
        this.eventLoopGroup = eventLoopGroup;
        return this;
    }

    /** Sets how many requests may be unfinished before new ones fail as {@code overloaded}. The default is 100,000. */
    public ClientBuilder setMaxOutstandingRequests(int maxOutstandingRequests) {
        this.maxOutstandingRequests = maxOutstandingRequests;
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
        throw new DomicileException(ErrorCode.UNAVAILABLE, "this build has no transport");
    }
}
