package io.domicile.cli.demo;

import io.domicile.bench.BenchOptions;
import io.domicile.bench.load.Bench;
import io.domicile.bench.report.BenchReport;
import io.domicile.cli.bench.DirectoryBenchCluster;
import io.domicile.cli.connection.Router;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalStatus;
import io.domicile.cli.operator.MoveWaiter;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.GetResult;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Role;
import io.domicile.server.pki.InvalidReceiptException;
import io.domicile.server.pki.PemFiles;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The steps of the demonstration, on a new local cluster. One customer keeps paying while it goes through them. */
final class DemoScenario {
    private static final String CUSTOMER = "eu:alice";
    private static final String MERCHANT = "eu:shop";
    private static final String WALLET_KEY = "wallet";
    private static final int CUSTOMERS_PER_CPU = 250;
    private static final double RATE_PER_CPU = 250;
    private static final double TRAFFIC_SECONDS = 10;
    private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final int cpuCount = Runtime.getRuntime().availableProcessors();
    private final String marker = UUID.randomUUID().toString();
    private final List<DemoReport.Check> checks = new ArrayList<>();
    private boolean isOverwritten = true;

    DemoScenario(LocalCluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    DemoReport runSteps() throws IOException, InterruptedException {
        progress.accept("1/7 Starting nine nodes in eu, us and br, with emulated round trips of 4 to 150 ms");
        cluster.start();
        BenchReport traffic = runBankTraffic();
        try (Router router =
                Router.connectDirectory(cluster.getDirectory(), "eu-2", Role.ADMIN, UnaryOperator.identity())) {
            BlockingClient eu = router.getClient("eu").asBlocking();
            // An application in br runs before the customer arrives, so its start-up is no part of the stall.
            router.getClient("br");
            eu.createCustomer(CUSTOMER, "eu-2");
            payMerchant(eu);
            try (PaymentTraffic payments = new PaymentTraffic(router, CUSTOMER, marker)) {
                payments.measureMaxLatencyMillis();
                long rehomeStallMillis = rehomeCustomer(eu, payments);
                long regionLossStallMillis = killHomeRegion(payments);
                long moveDoneMillis = moveCustomer(eu);
                long moveStallMillis = payments.measureMaxLatencyMillis();
                checkPayments(router, payments);
                return new DemoReport(
                        checks.stream().allMatch(DemoReport.Check::passed),
                        cpuCount,
                        RATE_PER_CPU * cpuCount,
                        traffic.goodputPerSecond(),
                        traffic.violationCount(),
                        rehomeStallMillis,
                        regionLossStallMillis,
                        moveStallMillis,
                        moveDoneMillis,
                        isOverwritten,
                        checks);
            }
        }
    }

    private BenchReport runBankTraffic() throws IOException, InterruptedException {
        int customerCount = CUSTOMERS_PER_CPU * cpuCount;
        progress.accept("2/7 Running bank traffic for " + customerCount + " customers, checking every answer");
        BenchReport report = Bench.run(
                new DirectoryBenchCluster(cluster.getDirectory(), cluster, false),
                new BenchOptions("bank-steady", customerCount, RATE_PER_CPU * cpuCount, TRAFFIC_SECONDS),
                this::reportDetail);
        addCheck(
                "bank traffic: no wrong answer, lost write or misplaced copy",
                report.violationCount() == 0 && report.goodputPerSecond() > 0);
        return report;
    }

    private void payMerchant(BlockingClient eu) {
        progress.accept("3/7 Paying 30 from " + CUSTOMER + " in eu-2 to " + MERCHANT
                + " in eu-3 in one transaction, sent twice");
        eu.createCustomer(MERCHANT, "eu-3");
        eu.transact(CUSTOMER, List.of(Operation.add(WALLET_KEY, 100)));
        List<Part> payment = List.of(
                Part.of(CUSTOMER, Operation.add(WALLET_KEY, -30, 0)), Part.of(MERCHANT, Operation.add(WALLET_KEY, 30)));
        for (int count = 0; count < 2; count++) {
            eu.transactAcross(payment, RequestOptions.withIdempotencyKey("purchase"));
        }
        addCheck(
                "the payment between two customers changed both wallets, once",
                eu.get(CUSTOMER, WALLET_KEY).value().parseLong() == 70
                        && eu.get(MERCHANT, WALLET_KEY).value().parseLong() == 30);
    }

    private long rehomeCustomer(BlockingClient eu, PaymentTraffic payments) {
        progress.accept("4/7 Re-homing customer " + CUSTOMER + " from eu-2 to eu-1 while payments continue");
        eu.rehome(CUSTOMER, "eu-1");
        addCheck("the re-home made eu-1 the home", eu.locate(CUSTOMER).home().equals("eu-1"));
        return payments.measureMaxLatencyMillis();
    }

    private long killHomeRegion(PaymentTraffic payments) throws IOException {
        progress.accept("5/7 Killing region eu-1, the customer's home");
        cluster.kill("eu-1");
        long stallMillis = payments.measureMaxLatencyMillis();
        reportDetail("payments continued after " + stallMillis + " ms; restarting eu-1");
        cluster.restart("eu-1");
        cluster.waitUntilSettled();
        reportDetail(
                "eu-1 leads again; the slowest payment meanwhile took " + payments.measureMaxLatencyMillis() + " ms");
        return stallMillis;
    }

    private long moveCustomer(BlockingClient eu) throws IOException {
        progress.accept("6/7 Moving the customer to br-1 and erasing it from eu");
        addCheck("before the move, the customer's bytes were in the files of eu", isMarkerStoredIn("eu"));
        long startNanos = System.nanoTime();
        Move move = MoveWaiter.waitUntilFinished(
                eu::getMove, eu.startMove(CUSTOMER, "br-1"), MOVE_TIMEOUT, this::reportDetail);
        long doneMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();

        progress.accept("7/7 Checking the result");
        addCheck("after the move, no file of eu or us holds them", !isMarkerStoredIn("eu") && !isMarkerStoredIn("us"));
        addCheck("the erasure receipt is signed by every disk that held them", hasValidReceipt(move));
        addCheck("eu answers wrong_jurisdiction", isRefusedAsAbroad(eu));
        return doneMillis;
    }

    private void checkPayments(Router router, PaymentTraffic payments) {
        payments.finishPayments();
        addCheck(
                "the first payment, sent again after the move, returns its first result", payments.sendPayment(0) == 1);
        GetResult balance = router.route(CUSTOMER, client -> client.get(CUSTOMER, PaymentTraffic.BALANCE_KEY));
        addCheck(
                "the balance in br counts each of the " + payments.getPaymentCount() + " acknowledged payments once",
                balance.jurisdiction().equals("br") && balance.value().parseLong() == payments.getPaymentCount());
    }

    private boolean isMarkerStoredIn(String jurisdiction) throws IOException {
        for (LocalStatus.Node node : cluster.getStatus().nodes()) {
            if (node.jurisdiction().equals(jurisdiction) && FileSearch.containsText(node.directory(), marker)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasValidReceipt(Move move) throws IOException {
        if (move.receipt().isEmpty()) {
            return false;
        }
        try {
            ReceiptJson receipt = Receipts.convertToJson(move.receipt().get());
            Receipts.verifyReceipt(
                    receipt, PemFiles.readCertificate(cluster.getDirectory().getAuthorityCertificateFile("eu")));
            receipt.describeRemainingBytes().ifPresent(problem -> {
                isOverwritten = false;
                reportDetail(problem);
            });
            return true;
        } catch (InvalidReceiptException e) {
            reportDetail("the receipt is invalid: " + e.getMessage());
            return false;
        }
    }

    private static boolean isRefusedAsAbroad(BlockingClient client) {
        try {
            client.get(CUSTOMER, PaymentTraffic.BALANCE_KEY);
            return false;
        } catch (DomicileException e) {
            return e.getCode() == ErrorCode.WRONG_JURISDICTION;
        }
    }

    private void addCheck(String description, boolean passed) {
        checks.add(new DemoReport.Check(description, passed));
    }

    private void reportDetail(String line) {
        progress.accept(DemoCommand.DETAIL_INDENT + line);
    }
}
