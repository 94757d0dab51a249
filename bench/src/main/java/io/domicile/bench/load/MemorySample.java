package io.domicile.bench.load;

import io.domicile.bench.LocalNode;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory of all local nodes at one time. A sample pauses each node for a full collection, so none is taken under load. */
record MemorySample(long liveHeapBytes, long indexBytes) {
    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("^Total +\\d+ +(\\d+)$", Pattern.MULTILINE);

    static MemorySample measureMemory(List<LocalNode> nodes, List<ShardReport> reports) throws IOException {
        long liveHeapBytes = 0;
        for (LocalNode node : nodes) {
            liveHeapBytes += measureLiveHeap(node);
        }
        long indexBytes = reports.stream()
                .flatMap(report -> report.status().stream())
                .mapToLong(ShardStatus::getIndexBytes)
                .sum();
        return new MemorySample(liveHeapBytes, indexBytes);
    }

    /** Adds the growth since {@code start}, after which {@code customerCount} customers were created. */
    void recordGrowth(MemorySample start, int customerCount, Map<ScaleFigure, Double> figures) {
        double replicaCount = (double) customerCount * Topology.REGION_COUNT;
        figures.put(ScaleFigure.HEAP_BYTES_PER_CUSTOMER, (liveHeapBytes - start.liveHeapBytes) / replicaCount);
        figures.put(ScaleFigure.INDEX_BYTES_PER_CUSTOMER, (indexBytes - start.indexBytes) / replicaCount);
    }

    private static long measureLiveHeap(LocalNode node) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process process = new ProcessBuilder(jcmd, String.valueOf(node.pid()), "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        Matcher total = HISTOGRAM_TOTAL.matcher(output);
        if (!total.find()) {
            throw new IOException("jcmd cannot measure the heap of node " + node.name() + ": " + output.strip());
        }
        return Long.parseLong(total.group(1));
    }
}
