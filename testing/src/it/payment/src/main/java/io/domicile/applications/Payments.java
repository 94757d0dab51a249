package io.domicile.applications;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** The requests of every application, and an application with no framework. System properties select the cluster. */
public final class Payments {
    /** Spans many TLS records. */
    private static final int DOCUMENT_BYTES = 1 << 20;

    private Payments() {}

    public static void main(String[] arguments) {
        try (DomicileClient client = openClient()) {
            System.out.println(makePayment(client, Long.parseLong(arguments[0])));
        }
    }

    static DomicileClient openClient() {
        return DomicileClient.builder()
                .setEndpoints(List.of(System.getProperty("endpoint")))
                .setCredentials(
                        Path.of(System.getProperty("ca")),
                        Path.of(System.getProperty("cert")),
                        Path.of(System.getProperty("key")))
                .build();
    }

    /** Debits {@code amount} from a new balance of 1000. Returns the balance and the client's loaded native libraries. */
    static String makePayment(DomicileClient client, long amount) {
        BlockingClient bank = client.asBlocking();
        String customerId = client.getJurisdiction() + ":" + UUID.randomUUID();
        byte[] bytes = new byte[DOCUMENT_BYTES];
        new Random(amount).nextBytes(bytes);
        Contents document = Contents.copyOf(bytes);

        bank.createCustomer(customerId, client.getRegion());
        bank.put(customerId, "balance", Contents.ofUtf8("1000"));
        bank.transact(customerId, List.of(Operation.add("balance", -amount, 0), Operation.put("invoice", document)));
        if (!bank.get(customerId, "invoice").value().equals(document)) {
            throw new IllegalStateException("record invoice differs from the written value");
        }
        return "balance " + bank.get(customerId, "balance").value().parseLong() + ", native libraries "
                + listNativeLibraries();
    }

    private static List<String> listNativeLibraries() {
        try {
            String mappings = Files.readString(Path.of("/proc/self/maps"));
            return Stream.of("transport_native_epoll", "tcnative")
                    .filter(name -> mappings.contains("libio_domicile_shaded_netty_" + name))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
