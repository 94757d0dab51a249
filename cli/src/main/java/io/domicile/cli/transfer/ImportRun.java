package io.domicile.cli.transfer;

import io.domicile.cli.transfer.ConditionalPuts.Outcome;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.OperatorCalls;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.ImportBatch;
import io.domicile.protocol.wire.Request;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record writes of one run of {@code import}. Thread-safe. Three rules keep it from undoing another writer's acknowledged write:
 *
 * <ul>
 *   <li>Without {@code --overwrite}, it replaces only the versions that it has written itself.
 *   <li>It skips a batch whose receipt the customer has, so it creates no record again that was deleted since an earlier run. Below
 *       feature level 3 there are no receipts, and it creates records only in a customer that had no write before this run.
 *   <li>Its first write of a customer makes the nodes refuse the delayed writes of earlier runs.
 * </ul>
 */
public final class ImportRun {
    /** In {@link #writtenVersions}, it stands for a customer who had no write before this run. */
    private static final long INITIAL_VERSION = 0;

    private static final int HEAP_DIVISOR = 8;

    private final long runId = createId();
    private final long overwriteId;
    private final Function<Supplier<TransactionResult>, TransactionResult> requestRunner;
    private final WrittenVersions writtenVersions =
            new WrittenVersions(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    /** {@code overwriteId} is 0 without {@code --overwrite}, and otherwise equal in the runs that share a checkpoint. */
    public ImportRun(long overwriteId) {
        this(overwriteId, Supplier::get);
    }

    /** {@code requestRunner} sends each transaction, so that a test can delay one. */
    public ImportRun(long overwriteId, Function<Supplier<TransactionResult>, TransactionResult> requestRunner) {
        this.overwriteId = overwriteId;
        this.requestRunner = requestRunner;
    }

    /** Returns a random id that is not 0. */
    static long createId() {
        return new SecureRandom().nextLong() | 1;
    }

    boolean isOverwriting() {
        return overwriteId != 0;
    }

    /** Notes that the customer has had no write of a record. It must precede this run's first write of the customer. */
    void addNewCustomer(DomicileClient client, String customerId) {
        writtenVersions.addVersion(client.computeDigest(customerId), INITIAL_VERSION);
    }

    /** Returns whether the run may create the customer's missing records. It must precede each write of the customer. */
    boolean mayCreateRecords(DomicileClient client, String customerId) {
        if (isOverwriting() || storesReceipts(client)) {
            return true;
        }
        Digest digest = client.computeDigest(customerId);
        if (!writtenVersions.containsVersion(digest, INITIAL_VERSION)
                && client.asBlocking().getAll(customerId, List.of("-")).version() == INITIAL_VERSION) {
            addNewCustomer(client, customerId);
        }
        // A concurrent batch has added the customer before its write raised the version.
        return writtenVersions.containsVersion(digest, INITIAL_VERSION);
    }

    /**
     * Writes {@code puts} in one transaction, unless an earlier run has.
     *
     * @param batchId is equal in each run for the same lines
     * @param mayCreateRecords the result of {@link #mayCreateRecords}
     */
    public Outcome writeBatch(
            DomicileClient client, String customerId, long batchId, List<Put> puts, boolean mayCreateRecords) {
        BatchAccess access = new BatchAccess(client, customerId, batchId);
        try {
            Outcome outcome = ConditionalPuts.writeRecords(
                    access,
                    puts,
                    version -> version == 0
                            ? mayCreateRecords
                            : isOverwriting() || writtenVersions.containsVersion(access.digest, version));
            if (outcome.unchangedCount() + outcome.conflictsByKey().size() == puts.size() && storesReceipts(client)) {
                // A transaction needs an operation, and this one always succeeds.
                Operation check = Operation.check("import/" + Long.toHexString(runId), Condition.IF_ABSENT);
                access.writeRecords(List.of(check), !outcome.conflictsByKey().isEmpty());
            }
            return outcome;
        } catch (DomicileException e) {
            Failure failure = OperatorCalls.getFailure(e);
            if (!failure.hasImportReceipt()) {
                throw e;
            }
            writtenVersions.addVersion(access.digest, failure.getImportReceipt().getVersion());
            // The earlier run may have ended before it reported its conflicts.
            return failure.getImportReceipt().getBatch().getOmitsRecords()
                    ? ConditionalPuts.writeRecords(access, puts, _ -> false)
                    : new Outcome(puts.size(), Map.of());
        }
    }

    private static boolean storesReceipts(DomicileClient client) {
        return RecordLine.isLevelActive(client, FeatureSet.RELEASE_0_6_LEVEL);
    }

    private final class BatchAccess implements ConditionalPuts.RecordAccess {
        private final DomicileClient client;
        private final String customerId;
        private final Digest digest;
        private final long batchId;
        private final Map<Contents, Optional<Instant>> deadlinesByKey = new HashMap<>();

        BatchAccess(DomicileClient client, String customerId, long batchId) {
            this.client = client;
            this.customerId = customerId;
            this.digest = client.computeDigest(customerId);
            this.batchId = batchId;
        }

        /** It repeats a write that another run has made fail, so concurrent runs all finish. */
        @Override
        public void writeRecords(List<Operation> puts, boolean omitsRecords) {
            Request.Builder importFields = Request.newBuilder().setImportRunId(runId);
            if (storesReceipts(client)) {
                importFields.setImportBatch(ImportBatch.newBuilder()
                        .setBatchId(batchId)
                        .setOverwriteId(overwriteId)
                        .setOmitsRecords(omitsRecords));
            }
            while (true) {
                Request fields = importFields.build();
                try {
                    TransactionResult result = requestRunner.apply(
                            () -> OperatorCalls.transactInImport(client.asBlocking(), customerId, puts, fields));
                    writtenVersions.addVersion(digest, result.version());
                    return;
                } catch (DomicileException e) {
                    long lastRunId = OperatorCalls.getFailure(e).getImportRunId();
                    if (lastRunId == 0) {
                        throw e;
                    }
                    importFields.setReplacedImportRunId(lastRunId);
                }
            }
        }

        @Override
        public TransactionResult readRecords(List<Operation> reads, RequestOptions options) {
            return requestRunner.apply(() -> client.asBlocking().transact(customerId, reads, options));
        }

        /** Only a scan returns deadlines. The following records come along, since a batch's keys are usually consecutive. */
        @Override
        public boolean hasDeadline(String key, @Nullable Instant deadline) {
            Contents keyBytes = Contents.ofUtf8(key);
            if (!deadlinesByKey.containsKey(keyBytes)) {
                readDeadlines(ScanQuery.ofPrefix(key).withLimit(1));
                readDeadlines(ScanQuery.ofPrefix("").withAfterKey(keyBytes).withLimit(Limits.MAX_OPERATIONS));
            }
            Optional<Instant> expected = Optional.ofNullable(deadline).map(time -> time.truncatedTo(ChronoUnit.MILLIS));
            return expected.equals(deadlinesByKey.get(keyBytes));
        }

        private void readDeadlines(ScanQuery query) {
            client.asBlocking()
                    .scan(customerId, query.withKeysOnly(true))
                    .records()
                    .forEach(entry -> deadlinesByKey.put(entry.key(), entry.deadline()));
        }
    }
}
