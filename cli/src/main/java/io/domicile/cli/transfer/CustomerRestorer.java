package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Problems;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperatorCalls;
import io.domicile.client.RestoreOptions;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the records of a quarantined or damaged customer with its lines of an export. The nodes refuse the customer
 * from the first part of the restore to the last.
 */
public final class CustomerRestorer {
    /** @param hasLostKeys the operator has accepted that idempotency keys may be lost */
    public record Result(long recordCount, boolean hasLostKeys) {}

    /** Sends one part, and returns the customer's new epoch. */
    interface PartSender {
        long sendPart(List<Operation> puts, RestoreOptions options);
    }

    private final String customerId;
    private final PartSender sender;
    private final Consumer<String> confirmer;

    /** Null if {@link #sender} addresses no cluster. */
    private final @Nullable Router router;

    private final List<Operation> pendingPuts = new ArrayList<>();
    private final LongSummaryStatistics versions = new LongSummaryStatistics();
    private final List<Contents> pendingKeys = new ArrayList<>();
    private final Set<String> digests = new HashSet<>();
    private long pendingBytes;
    private long recordCount;
    private boolean hasLine;
    private boolean acceptsLostKeys;

    /** The result of the previous part, or 0. */
    private long epoch;

    /** {@code confirmer} receives the description of a loss, and throws unless the operator accepts it. */
    public CustomerRestorer(Router router, String customerId, Consumer<String> confirmer) {
        this(
                customerId,
                (puts, options) -> Retries.sendRequest(() -> router.routeClient(customerId, client -> {
                            // A leader of release 0.4.0 would ignore the keys.
                            requireArgument(
                                    options.idempotencyKeys().isEmpty() || RecordLine.supportsIdempotencyKeys(client),
                                    "the file's idempotency keys can be restored only after 'upgrade finalize'; to restore without"
                                            + " them, remove the fields idempotency_keys and single_customer_keys, also those with the suffix _base64");
                            return client.asBlocking().restoreCustomer(customerId, puts, options);
                        }))
                        .epoch(),
                confirmer,
                router);
    }

    CustomerRestorer(String customerId, PartSender sender, Consumer<String> confirmer) {
        this(customerId, sender, confirmer, null);
    }

    private CustomerRestorer(
            String customerId, PartSender sender, Consumer<String> confirmer, @Nullable Router router) {
        this.router = router;
        this.customerId = customerId;
        this.sender = sender;
        this.confirmer = confirmer;
    }

    public Result restoreRecords(Console console, Path exportFile) {
        try {
            // A pipe can be read only once, so its lines are validated while they are restored.
            if (Files.isRegularFile(exportFile)) {
                readBatches(console, exportFile, _ -> {});
            }
            readBatches(console, exportFile, this::addBatch);
            requireArgument(hasLine, "the file has no line of the customer");
            sendPart(/* hasMore= */ false);
            return new Result(recordCount, acceptsLostKeys);
        } catch (CommandException | DomicileException | IOException | UncheckedIOException e) {
            ProblemJson problem = Problems.create(e);
            throw new CommandException(problem.code(), problem.detail() + "; " + describeOutcome(e), e);
        }
    }

    private void readBatches(Console console, Path exportFile, Consumer<ImportWindow.Batch> consumer)
            throws IOException {
        try (InputStream export = Decompression.openInput(console, exportFile)) {
            LineReader input = new LineReader(export, ImportWindow.MAX_LINE_BYTES);
            for (ImportWindow window = ImportWindow.read(input); !window.isEmpty(); window = ImportWindow.read(input)) {
                if (!window.rejections().isEmpty()) {
                    Rejection rejection = window.rejections().getFirst();
                    throw CommandException.createInvalidArgument("line " + rejection.lineNumber() + ": "
                            + rejection.error().detail());
                }
                window.batches().stream()
                        .filter(batch -> batch.target().customerId().equals(customerId))
                        .forEachOrdered(consumer);
            }
        }
    }

    private String describeOutcome(Exception failure) {
        ErrorCode code = failure instanceof DomicileException e ? e.getCode() : null;
        if (code == ErrorCode.OUTCOME_UNKNOWN) {
            return "the restore may have taken effect; repeat the command if the customer is still refused";
        } else if (epoch == 0) {
            return "nothing was changed";
        }
        return code == ErrorCode.CONDITION_FAILED
                ? "no record of this restore is served"
                : "the restore is incomplete, and the customer is refused until the command is repeated";
    }

    private void addBatch(ImportWindow.Batch batch) {
        hasLine = true;
        versions.combine(batch.versions());
        digests.addAll(batch.digests());
        for (ImportWindow.IdempotencyKey key : batch.idempotencyKeys()) {
            if (pendingKeys.size() == Limits.MAX_IMPORTED_KEYS) {
                sendPart(/* hasMore= */ true);
            }
            pendingKeys.add(key.bytes());
        }
        for (Put record : batch.puts()) {
            Operation put = record.toOperation();
            if (pendingPuts.size() == Limits.MAX_RESTORED_RECORDS
                    || pendingBytes + put.getEncodedBytes() > Limits.MAX_TRANSACTION_BYTES) {
                sendPart(/* hasMore= */ true);
            }
            pendingPuts.add(put);
            pendingBytes += put.getEncodedBytes();
            recordCount++;
        }
    }

    private void sendPart(boolean hasMore) {
        try {
            epoch = sender.sendPart(pendingPuts, createOptions(hasMore, /* isLossAccepted= */ false));
        } catch (DomicileException e) {
            if (router != null && OperatorCalls.getFailure(e).getCanListResults()) {
                resendResults(router);
            } else {
                confirmLoss(e);
            }
            epoch = sender.sendPart(pendingPuts, createOptions(hasMore, acceptsLostKeys));
        }
        pendingPuts.clear();
        pendingKeys.clear();
        pendingBytes = 0;
    }

    private void confirmLoss(DomicileException refusal) {
        if (refusal.getCode() != ErrorCode.RECORDS_DAMAGED) {
            throw refusal;
        }
        confirmer.accept(refusal.getDetail());
        acceptsLostKeys = true;
    }

    /** Starts the restore with parts that have only the customer's own idempotency keys. */
    private void resendResults(Router cluster) {
        try (ResultResender resender = new ResultResender(customerId)) {
            RestoreRecords firstPart = resender.listResults(
                    query -> sendRequest(cluster, client -> OperatorCalls.listResults(client, query)));
            Consumer<RestoreRecords.Builder> partSender = part -> {
                RestoreRecords chainedPart = part.setPreviousEpoch(epoch).build();
                epoch = sendRequest(cluster, client -> OperatorCalls.restoreRecords(client, chainedPart))
                        .epoch();
            };
            try {
                partSender.accept(firstPart.toBuilder());
            } catch (DomicileException e) {
                confirmLoss(e);
                partSender.accept(firstPart.toBuilder().setAcceptsLostKeys(true));
            }
            resender.sendResults(partSender);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> T sendRequest(Router cluster, Function<BlockingClient, T> request) {
        return Retries.sendRequest(() -> cluster.routeClient(customerId, client -> request.apply(client.asBlocking())));
    }

    private RestoreOptions createOptions(boolean hasMore, boolean isLossAccepted) {
        OptionalLong exportVersion = OptionalLong.of(versions.getMin() > 0 ? Math.max(0, versions.getMax()) : 0);
        String exportDigest = digests.size() == 1 ? digests.iterator().next() : "";
        return new RestoreOptions(epoch, hasMore, isLossAccepted, exportVersion, exportDigest, pendingKeys);
    }
}
