package io.domicile.server.admin;

import io.domicile.client.DomicileClient;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.transport.TopologySource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks all shards of the jurisdiction for their reports. Concurrent callers share one survey. Thread-safe. */
public final class Surveyor {
    private final DomicileClient client;
    private final TopologySource topologySource;
    private @Nullable CompletableFuture<Survey> latestSurvey;

    /** The reports as of {@code timeMillis}, and their summary. */
    public record Survey(long timeMillis, Topology topology, List<ShardReport> reports, ClusterStatus status) {
        public JurisdictionHealth getHealth() {
            return status.jurisdictions().getFirst();
        }
    }

    public Surveyor(DomicileClient client, TopologySource topologySource) {
        this.client = client;
        this.topologySource = topologySource;
    }

    public synchronized CompletableFuture<Survey> surveyShards() {
        if (latestSurvey == null || latestSurvey.isDone()) {
            long timeMillis = System.currentTimeMillis();
            // The summary must not delay the client's I/O thread.
            latestSurvey = client.getShardReports()
                    .thenApplyAsync(reports -> summarizeReports(timeMillis, reports))
                    .thenCompose(this::confirmSilentLeaders);
        }
        return latestSurvey;
    }

    /** The followers of a leader that has just stopped forget it before the second survey. */
    private CompletableFuture<Survey> confirmSilentLeaders(Survey survey) {
        if (!JurisdictionHealth.hasSilentLeader(survey.topology(), survey.reports())) {
            return CompletableFuture.completedFuture(survey);
        }
        return CompletableFuture.supplyAsync(System::currentTimeMillis, JurisdictionHealth.CONFIRMATION_EXECUTOR)
                .thenCompose(timeMillis ->
                        client.getShardReports().thenApplyAsync(reports -> summarizeReports(timeMillis, reports)));
    }

    Survey summarizeReports(long timeMillis, List<ShardReport> reports) {
        Topology topology = topologySource.getTopology();
        // The client can learn of a new node before this node has stored the map.
        List<ShardReport> known = reports.stream()
                .filter(report -> topology.findNode(report.nodeName()).isPresent())
                .toList();
        return new Survey(timeMillis, topology, known, ClusterStatus.create(topology, client.getJurisdiction(), known));
    }
}
