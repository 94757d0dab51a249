package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.client.Operation;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Replaces the records of a customer who is damaged on every replica with its lines of an export. */
public final class CustomerRestorer {
    private final Router router;
    private final String customerId;
    private final List<Operation> pendingPuts = new ArrayList<>();
    private long pendingBytes;
    private boolean isReplaced;

    public CustomerRestorer(Router router, String customerId) {
        this.router = router;
        this.customerId = customerId;
    }

    /** Returns the number of records. Those beyond the limits of one restore follow it as ordinary writes. */
    public long restoreRecords(InputStream export) throws IOException {
        LineReader input = new LineReader(export, ImportWindow.MAX_LINE_BYTES);
        boolean hasLine = false;
        long recordCount = 0;
        for (ImportWindow window = ImportWindow.read(input); !window.isEmpty(); window = ImportWindow.read(input)) {
            if (!window.rejections().isEmpty()) {
                Rejection rejection = window.rejections().getFirst();
                throw CommandException.createInvalidArgument("line %d: %s; %s"
                        .formatted(
                                rejection.lineNumber(),
                                rejection.error().detail(),
                                isReplaced
                                        ? "the restore is incomplete, so correct the line and run 'import'"
                                        : "nothing was changed"));
            }
            for (ImportWindow.Batch batch : window.batches()) {
                if (batch.target().customerId().equals(customerId)) {
                    hasLine = true;
                    recordCount += batch.operations().size();
                    addPuts(batch.operations());
                }
            }
        }
        requireArgument(hasLine, "the file has no line of the customer; nothing was changed");
        replaceRecords();
        return recordCount;
    }

    private void addPuts(List<Operation> puts) {
        pendingBytes += puts.stream().mapToLong(Operation::getEncodedBytes).sum();
        if (!isReplaced
                && pendingBytes <= Limits.MAX_TRANSACTION_BYTES
                && pendingPuts.size() + puts.size() <= Limits.MAX_RESTORED_RECORDS) {
            pendingPuts.addAll(puts);
        } else if (!puts.isEmpty()) {
            replaceRecords();
            router.route(customerId, client -> client.transact(customerId, puts));
        }
    }

    private void replaceRecords() {
        if (!isReplaced) {
            router.route(customerId, client -> client.restoreCustomer(customerId, pendingPuts));
            isReplaced = true;
        }
    }
}
