package io.domicile.examples.transfer;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Completes all interrupted transfers and then runs one transfer, or closes an account. */
public final class Main {
    private static final String USAGE = """
            usage: java -jar transfer.jar ID PAYER PAYEE AMOUNT (CREDENTIAL_DIRECTORY HOST:PORT[,HOST:PORT...])...
                   java -jar transfer.jar --close CUSTOMER (CREDENTIAL_DIRECTORY HOST:PORT[,HOST:PORT...])...
            Give one directory with ca.pem, app.pem and app.key, and its endpoints, per jurisdiction.
            --close erases the customer, and needs admin.pem and admin.key instead.""";
    private static final int TRANSFER_ARGUMENT_COUNT = 4;
    private static final int CLOSE_ARGUMENT_COUNT = 2;
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    /** The next run repeats the relay, so an outage elsewhere need not delay this run's transfer for long. */
    private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);

    private Main() {}

    public static void main(String[] arguments) {
        boolean isClosing = arguments.length > 0 && arguments[0].equals("--close");
        int connectionIndex = isClosing ? CLOSE_ARGUMENT_COUNT : TRANSFER_ARGUMENT_COUNT;
        if (arguments.length <= connectionIndex || arguments.length % 2 != 0) {
            System.err.println(USAGE);
            System.exit(2);
        }
        int exitCode = 0;
        List<DomicileClient> clients = new ArrayList<>();
        try {
            for (int index = connectionIndex; index < arguments.length; index += 2) {
                clients.add(openClient(Path.of(arguments[index]), isClosing ? "admin" : "app", arguments[index + 1]));
            }
            TransferService service = new TransferService(new CustomerRouter(clients, STEP_TIMEOUT));
            if (isClosing) {
                System.out.println(
                        "Closed. Erasure: " + service.closeAccount(arguments[1]).moveId());
            } else {
                Transfer transfer =
                        new Transfer(arguments[0], arguments[1], arguments[2], Long.parseLong(arguments[3]));
                relayOutboxes(new TransferService(new CustomerRouter(clients, RELAY_TIMEOUT)));
                exitCode = runTransfer(service, transfer) ? 0 : 1;
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            // After an uncaught exception the JVM would exit with 1, which means that the transfer was declined.
            System.err.println("error: " + e.getMessage());
            exitCode = 2;
        }
        clients.forEach(DomicileClient::close);
        System.exit(exitCode);
    }

    private static void relayOutboxes(TransferService service) throws InterruptedException {
        try {
            System.out.println("Interrupted transfers completed: " + service.relayOutboxes());
        } catch (DomicileException e) {
            System.err.println("warning: an outbox may still hold an earlier transfer: " + e.getMessage());
        }
    }

    private static boolean runTransfer(TransferService service, Transfer transfer) throws InterruptedException {
        boolean accepted = service.runTransfer(transfer);
        System.out.println(
                accepted ? "Transferred." : "Declined: the balance is too low, or an account is closed or missing.");
        return accepted;
    }

    static DomicileClient openClient(Path directory, String role, String endpoints) {
        return DomicileClient.builder()
                .setEndpoints(List.of(endpoints.split(",")))
                .setCredentials(
                        directory.resolve("ca.pem"), directory.resolve(role + ".pem"), directory.resolve(role + ".key"))
                .build();
    }
}
