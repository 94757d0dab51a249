package io.domicile.examples.transfer;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Completes the payer's interrupted transfers, and then runs one transfer. */
public final class Main {
    private static final String USAGE = """
            usage: java -jar transfer.jar ID PAYER PAYEE AMOUNT (CREDENTIAL_DIRECTORY HOST:PORT[,HOST:PORT...])...
            Give one directory with ca.pem, app.pem and app.key, and its endpoints, per jurisdiction.""";
    private static final int TRANSFER_ARGUMENT_COUNT = 4;
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length <= TRANSFER_ARGUMENT_COUNT || arguments.length % 2 != 0) {
            System.err.println(USAGE);
            System.exit(2);
        }
        try {
            System.exit(runTransfer(arguments) ? 0 : 1);
        } catch (InterruptedException | RuntimeException | Error e) {
            // After an uncaught exception the JVM would exit with 1, which means that the transfer was declined.
            System.err.println("error: " + e.getMessage());
            System.exit(2);
        }
    }

    private static boolean runTransfer(String[] arguments) throws InterruptedException {
        Transfer transfer = new Transfer(arguments[0], arguments[1], arguments[2], Long.parseLong(arguments[3]));
        List<DomicileClient> clients = new ArrayList<>();
        try {
            for (int index = TRANSFER_ARGUMENT_COUNT; index < arguments.length; index += 2) {
                clients.add(openClient(Path.of(arguments[index]), arguments[index + 1]));
            }
            TransferService service = new TransferService(new CustomerRouter(clients, STEP_TIMEOUT));
            try {
                System.out.println("Interrupted transfers completed: " + service.recoverOutbox(transfer.payer()));
            } catch (DomicileException | IllegalStateException e) {
                System.err.println("warning: the payer's outbox may still hold an earlier transfer: " + e.getMessage());
            }
            boolean accepted = service.runTransfer(transfer);
            System.out.println(accepted ? "Transferred." : "Declined: the balance is too low.");
            return accepted;
        } finally {
            clients.forEach(DomicileClient::close);
        }
    }

    private static DomicileClient openClient(Path directory, String endpoints) {
        return DomicileClient.builder()
                .setEndpoints(List.of(endpoints.split(",")))
                .setCredentials(directory.resolve("ca.pem"), directory.resolve("app.pem"), directory.resolve("app.key"))
                .build();
    }
}
