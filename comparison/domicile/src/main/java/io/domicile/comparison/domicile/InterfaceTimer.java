package io.domicile.comparison.domicile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import io.domicile.client.ScanQuery;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the median time of single requests through the Java client, HTTP and the command line. The arguments are the
 * directory of a local cluster with the default ports, and the path of {@code bin/domicile}.
 */
public final class InterfaceTimer {
    private static final String CUSTOMER_ID = "eu:interface-timer";
    private static final String CUSTOMER_URL = "https://127.0.0.1:7101/v1/customers/" + CUSTOMER_ID;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(2);
    private static final int MIN_SAMPLE_COUNT = 3;
    private static final int RECORD_BYTES = 128;
    private static final int SCAN_RECORD_COUNT = 5_000;
    private static final int BATCH_RECORD_COUNT = 100;

    private final Path clusterDirectory;
    private final String launcher;
    private final BlockingClient client;
    private final HttpClient http;

    private InterfaceTimer(Path clusterDirectory, String launcher, BlockingClient client, HttpClient http) {
        this.clusterDirectory = clusterDirectory;
        this.launcher = launcher;
        this.client = client;
        this.http = http;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Path authority = directory.resolve("credentials/eu-1/ca.pem");
        Path certificate = authority.resolveSibling("app.pem");
        Path key = authority.resolveSibling("app.key");
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .keyManager(certificate.toFile(), key.toFile())
                .build();
        try (DomicileClient client = DomicileClient.builder()
                        .setEndpoints(List.of("127.0.0.1:7100"))
                        .setCredentials(authority, certificate, key)
                        .build();
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .sslContext(tls.context())
                        .build()) {
            new InterfaceTimer(directory, arguments[1], client.asBlocking(), http).printTables();
        }
    }

    private void printTables() throws Exception {
        client.createCustomer(CUSTOMER_ID, "eu-1");
        for (int first = 0; first < SCAN_RECORD_COUNT; first += BATCH_RECORD_COUNT) {
            client.transact(CUSTOMER_ID, createPuts("ledger/" + first + "/", BATCH_RECORD_COUNT, RECORD_BYTES));
        }
        // The first table includes the compilation of the nodes' code and the growth of their heaps.
        for (String title : List.of("Cold request", "Warm request")) {
            System.out.println("\n| " + title + " | Java, ms | HTTP, ms | Command line, ms |\n|---|---|---|---|");
            printRows();
        }
    }

    private void printRows() throws Exception {
        timePutAndGet(256);
        timePutAndGet(4 << 20);
        timeTransaction(2, RECORD_BYTES);
        timeTransaction(128, 32 << 10);
        timeScan(10);
        timeScan(SCAN_RECORD_COUNT);
    }

    private void timePutAndGet(int byteCount) throws Exception {
        byte[] value = createValue(byteCount);
        Contents contents = Contents.copyOf(value);
        printRow(
                "put, %,d B".formatted(byteCount),
                0,
                () -> (int) client.put(CUSTOMER_ID, "value", contents).version(),
                () -> sendHttpRequest("PUT", "/records/value", value),
                () -> runCommand(value, "put", "value", "--file", "-"));
        printRow(
                "get, %,d B".formatted(byteCount),
                byteCount,
                () -> client.get(CUSTOMER_ID, "value").value().size(),
                () -> sendHttpRequest("GET", "/records/value", new byte[0]),
                () -> runCommand(new byte[0], "get", "value"));
    }

    private void timeTransaction(int operationCount, int byteCount) throws Exception {
        List<Operation> operations = createPuts("part/", operationCount, byteCount);
        String value = Base64.getEncoder().encodeToString(createValue(byteCount));
        byte[] json = IntStream.range(0, operationCount)
                .mapToObj(
                        index -> "{\"op\":\"put\",\"key\":\"part/%d\",\"value_base64\":\"%s\"}".formatted(index, value))
                .collect(Collectors.joining(",", "{\"operations\":[", "]}"))
                .getBytes(UTF_8);
        printRow(
                "transaction, %d puts of %,d B".formatted(operationCount, byteCount),
                operationCount,
                () -> client.transact(CUSTOMER_ID, operations).results().size(),
                () -> sendHttpRequest("POST", "/transactions", json),
                () -> runCommand(json, "txn", "--file", "-"));
    }

    private void timeScan(int limit) throws Exception {
        ScanQuery query = ScanQuery.ofPrefix("ledger/").withLimit(limit);
        printRow(
                "scan, %,d records of %d B".formatted(limit, RECORD_BYTES),
                limit * RECORD_BYTES,
                () -> client.scan(CUSTOMER_ID, query).records().size() * RECORD_BYTES,
                () -> sendHttpRequest("GET", "/records?prefix=ledger/&limit=" + limit, new byte[0]),
                () -> runCommand(new byte[0], "scan", "--prefix=ledger/", "--limit=" + limit, "--output=json"));
    }

    private int sendHttpRequest(String method, String path, byte[] body) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = http.send(
                HttpRequest.newBuilder(URI.create(CUSTOMER_URL + path))
                        .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new IOException(method + " " + path + " returned status " + response.statusCode());
        }
        return response.body().length;
    }

    private int runCommand(byte[] input, String name, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(launcher, name, "--dir=" + clusterDirectory, CUSTOMER_ID));
        command.addAll(List.of(arguments));
        Path inputFile = Files.write(Files.createTempFile("interface-timer", null), input);
        try {
            Process process = new ProcessBuilder(command)
                    .redirectInput(inputFile.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            int outputBytes = process.getInputStream().readAllBytes().length;
            if (process.waitFor() != 0) {
                throw new IOException("command " + name + " exited with code " + process.exitValue());
            }
            return outputBytes;
        } finally {
            Files.delete(inputFile);
        }
    }

    /** Each request returns the size of its result, which must be at least {@code minResultSize}. */
    private static void printRow(
            String label, int minResultSize, Callable<Integer> java, Callable<Integer> http, Callable<Integer> command)
            throws Exception {
        StringBuilder row = new StringBuilder("| " + label + " |");
        for (Callable<Integer> request : List.of(java, http, command)) {

            row.append(String.format(Locale.ROOT, " %.2f |", measureMedianMillis(request, minResultSize)));
        }
        System.out.println(row);
    }

    private static double measureMedianMillis(Callable<Integer> request, int minResultSize) throws Exception {
        List<Long> durationsNanos = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + PHASE_DURATION.toNanos();
        while (durationsNanos.size() < MIN_SAMPLE_COUNT || System.nanoTime() - deadlineNanos < 0) {
            long startNanos = System.nanoTime();
            int resultSize = request.call();
            durationsNanos.add(System.nanoTime() - startNanos);
            if (resultSize < minResultSize) {
                throw new IllegalStateException("result size " + resultSize + " is under " + minResultSize);
            }
        }
        durationsNanos.sort(null);
        return durationsNanos.get(durationsNanos.size() / 2) / 1e6;
    }

    private static List<Operation> createPuts(String keyPrefix, int count, int byteCount) {
        Contents value = Contents.copyOf(createValue(byteCount));
        return IntStream.range(0, count)
                .mapToObj(index -> Operation.put(keyPrefix + index, value))
                .toList();
    }

    private static byte[] createValue(int byteCount) {
        byte[] value = new byte[byteCount];
        new SplittableRandom(byteCount).nextBytes(value);
        return value;
    }
}
