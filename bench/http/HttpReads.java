import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the nodes' CPU time per HTTP read, on a local cluster. It creates customers with one record of 256 bytes, reads
 * random ones from their home's node, and checks every value.
 *
 * <pre>java -cp 'cli/target/lib/*' bench/http/HttpReads.java DIRECTORY CUSTOMERS CONNECTIONS SECONDS BATCH_SIZE...</pre>
 *
 * <p>A batch size of 0 sends {@code GET} requests. Each size is measured after a warm-up of the same duration.
 */
final class HttpReads {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int REGION_COUNT = 3;

    private final List<String> urls = new ArrayList<>();
    private final List<ProcessHandle> processes = new ArrayList<>();
    private final String idPrefix = "eu:" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + "-";
    private final LongAdder readCount = new LongAdder();
    private HttpClient client;
    private int customerCount;

    private interface Task {
        void runTask(int connectionIndex) throws Exception;
    }

    void main(String[] arguments) throws Exception {
        openCluster(Path.of(arguments[0]));
        customerCount = Integer.parseInt(arguments[1]);
        int connectionCount = Integer.parseInt(arguments[2]);
        Duration duration = Duration.ofSeconds(Long.parseLong(arguments[3]));
        int loaderCount = 256;
        runTasks(loaderCount, first -> {
            for (int index = first; index < customerCount; index += loaderCount) {
                String path = "/v1/customers/" + idPrefix + index;
                sendRequest(index, "PUT", path, "{\"home\": \"eu-" + (index % REGION_COUNT + 1) + "\"}");
                sendRequest(index, "PUT", path + "/records/account", createValue(index));
            }
        });
        for (String batchSize : Arrays.copyOfRange(arguments, 4, arguments.length)) {
            readRecords(connectionCount, duration, Integer.parseInt(batchSize));
            readCount.reset();
            long startNanos = sumCpuNanos();
            readRecords(connectionCount, duration, Integer.parseInt(batchSize));
            System.out.printf(
                    "batch size %s: %d reads/s, %.1f us of CPU time per read%n",
                    batchSize, readCount.sum() / duration.toSeconds(), (sumCpuNanos() - startNanos) / 1e3 / readCount.sum());
        }
    }

    private void openCluster(Path directory) throws Exception {
        Process status = new ProcessBuilder("bin/domicile", "local", "status", "--dir", directory.toString(), "--output", "json").start();
        for (JsonNode node : MAPPER.readTree(status.getInputStream()).get("nodes")) {
            if (node.get("region").asText().startsWith("eu-")) {
                urls.add(node.get("http_url").asText());
                processes.add(ProcessHandle.of(node.get("pid").asLong()).orElseThrow());
            }
        }
        if (urls.size() != REGION_COUNT) {
            throw new IllegalArgumentException("eu has " + urls.size() + " nodes; expected one per region");
        }
        Path credentials = directory.resolve("credentials/eu-1");
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.resolve("ca.pem").toFile())
                .keyManager(credentials.resolve("app.pem").toFile(), credentials.resolve("app.key").toFile())
                .build();
        client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context.context()).build();
    }

    private void readRecords(int connectionCount, Duration duration, int batchSize) throws Exception {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        runTasks(connectionCount, connectionIndex -> {
            while (System.nanoTime() - deadlineNanos < 0) {
                int[] indexes = ThreadLocalRandom.current()
                        .ints(Math.max(1, batchSize), 0, customerCount / REGION_COUNT)
                        .map(rank -> rank * REGION_COUNT + connectionIndex % REGION_COUNT)
                        .toArray();
                List<String> values = batchSize == 0
                        ? List.of(sendRequest(indexes[0], "GET", "/v1/customers/" + idPrefix + indexes[0] + "/records/account", ""))
                        : readBatch(indexes);
                if (!values.equals(IntStream.of(indexes).mapToObj(HttpReads::createValue).toList())) {
                    throw new IllegalStateException("a read has failed or returned a wrong value");
                }
                readCount.add(indexes.length);
            }
        });
    }

    private List<String> readBatch(int[] indexes) throws Exception {
        String body = IntStream.of(indexes)
                .mapToObj(index -> "{\"customer\":\"" + idPrefix + index + "\",\"operations\":[{\"op\":\"get\",\"key\":\"account\"}]}")
                .collect(Collectors.joining(",", "{\"calls\":[", "]}"));
        return MAPPER.readTree(sendRequest(indexes[0], "POST", "/v1/batch", body)).findValuesAsText("value");
    }

    private String sendRequest(int customerIndex, String method, String path, String body) throws Exception {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(URI.create(urls.get(customerIndex % REGION_COUNT) + path))
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() >= 300) {
            throw new IOException(method + " " + path + " returned " + response.body());
        }
        return response.body();
    }

    private static String createValue(int customerIndex) {
        return HexFormat.of().toHexDigits(customerIndex).repeat(32);
    }

    private long sumCpuNanos() {
        return processes.stream()
                .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static void runTasks(int count, Task task) throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Void>> calls = IntStream.range(0, count)
                    .<Callable<Void>>mapToObj(index -> () -> {
                        task.runTask(index);
                        return null;
                    })
                    .toList();
            for (Future<Void> result : executor.invokeAll(calls)) {
                result.get();
            }
        }
    }
}
