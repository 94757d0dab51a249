package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TopologyQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Asks nodes for a newer topology, one request at a time. */
final class TopologyFetcher {
    private static final ObjectReader READER = Json.createTopologyReader();

    private static final long MIN_SEARCH_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAX_SEARCH_INTERVAL_NANOS = MILLISECONDS.toNanos(4_000);

    /** Without it, an idle client would not notice that all nodes in its map are being replaced. */
    private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(4_000);

    private final class Fetch extends LinkCall {
        private Fetch(ShardAddress target, TopologyQuery.Builder query) {
            super(Request.newBuilder().setGetTopology(query).build(), target);
        }

        @Override
        protected void complete(ResponseView view) {
            Response response = view.toMessage();
            isFetching = false;
            if (response.hasTopologyJson()) {
                sharedTopology.recordAnswer();
                candidates.clear();
                if (!response.getTopologyJson().isEmpty()) {
                    mergeJson(response.getTopologyJson());
                }
            }
        }
    }

    private final SharedTopology sharedTopology;
    private final LinkTable links;
    private final RandomGenerator random;

    /** The shards that the current search has yet to ask. */
    private final ArrayDeque<ShardAddress> candidates = new ArrayDeque<>();

    private boolean isFetching;
    private long searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
    private long nextSearchNanos;
    private long nextRefreshNanos;

    TopologyFetcher(SharedTopology sharedTopology, LinkTable links, RandomGenerator random, long nowNanos) {
        this.sharedTopology = sharedTopology;
        this.links = links;
        this.random = random;
        nextSearchNanos = nowNanos;
        nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
    }

    /** Returns whether a newer map may still arrive. */
    boolean isBusy() {
        return isFetching || !candidates.isEmpty();
    }

    /** Asks the node of {@code link}, which has just reported {@code version}, if that is newer than the known map. */
    void observeVersion(Link link, long version, long nowNanos) {
        if (version > links.getMapVersion() && !isFetching) {
            startFetch(link, nowNanos);
        }
    }

    /** Asks the nodes other than those of {@code excludedLinks} until one answers. Searches back off exponentially. */
    void searchNodes(Link[] excludedLinks, long nowNanos) {
        if (isBusy() || nowNanos - nextSearchNanos < 0) {
            return;
        }
        nextSearchNanos = nowNanos + searchIntervalNanos;
        searchIntervalNanos = Math.min(MAX_SEARCH_INTERVAL_NANOS, 2 * searchIntervalNanos);
        selectCandidates(excludedLinks);
        askNextCandidate(nowNanos);
    }

    /** Queues all other nodes in random order, the connected ones first. */
    private void selectCandidates(Link[] excludedLinks) {
        List<Integer> nodeIds = new ArrayList<>(links.listNodeIds());
        for (Link link : excludedLinks) {
            nodeIds.remove(Integer.valueOf(link.address.nodeId()));
        }
        Collections.shuffle(nodeIds, new Random(random.nextLong()));
        List<Link> connectedLinks = new ArrayList<>(links.getLinks());
        Collections.shuffle(connectedLinks, new Random(random.nextLong()));
        // Asking a link keeps it open, so those that are open anyway come first.
        connectedLinks.sort(Comparator.comparing(link -> !link.isReplica));
        for (Link link : connectedLinks) {
            if (link.isConnected() && nodeIds.remove(Integer.valueOf(link.address.nodeId()))) {
                candidates.add(link.address);
            }
        }
        nodeIds.forEach(nodeId -> candidates.add(new ShardAddress(nodeId, 0)));
    }

    /** Notes that the map has changed, so the next search need not wait. */
    void resetBackoff(long nowNanos) {
        searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
        nextSearchNanos = nowNanos;
    }

    void tick(long nowNanos) {
        if (nowNanos - nextRefreshNanos >= 0 && !isBusy()) {
            nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
            selectCandidates(new Link[0]);
        }
        askNextCandidate(nowNanos);
    }

    private void askNextCandidate(long nowNanos) {
        while (!isFetching && !candidates.isEmpty()) {
            Link link = links.findLink(candidates.remove());
            if (link != null && link.checkReachable(nowNanos)) {
                startFetch(link, nowNanos);
            }
        }
    }

    private void startFetch(Link link, long nowNanos) {
        isFetching = true;
        TopologyQuery.Builder query =
                TopologyQuery.newBuilder().setAcceptsNewMapFields(true).setMinVersion(links.getMapVersion() + 1);
        sharedTopology.getTopology().jurisdictions().forEach(map -> query.putKnownVersions(map.name(), map.version()));
        link.enqueueCall(new Fetch(link.address, query), nowNanos);
    }

    private void mergeJson(String json) {
        try {
            Topology topology = READER.readValue(json);
            if (topology == null) {
                throw new IllegalArgumentException("topology_json is null");
            }
            sharedTopology.mergeTopology(topology);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("topology_json is malformed: " + e.getOriginalMessage(), e);
        }
    }
}
