package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.ResultPage;
import io.domicile.protocol.wire.StoredRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries the idempotency keys of a customer through a restore whose first part cannot keep them all. */
public final class ResultResender implements Closeable {
    private final String customerId;
    private final MutationSorter results =
            new MutationSorter(MutationSorter.selectSpillDirectory(null), MutationSorter.DEFAULT_BUFFER_BYTES);

    public ResultResender(String customerId) {
        this.customerId = customerId;
    }

    /** Reads all results from {@code pageSource}, and returns the first part of the restore, which has no record. */
    public RestoreRecords listResults(Function<RestoreRecords, ResultPage> pageSource) throws IOException {
        RestoreRecords.Builder firstPart = createPart();
        boolean isComplete = true;
        ByteString nextKey = ByteString.EMPTY;
        do {
            ResultPage page =
                    pageSource.apply(createPart().setListResultsFrom(nextKey).build());
            for (StoredRecord result : page.getResultsList()) {
                results.addMutation(result);
            }
            if (nextKey.isEmpty()) {
                firstPart.setListedVersion(page.getVersion());
            }
            isComplete &= !page.getHasLoss();
            nextKey = page.getNextKey();
        } while (!nextKey.isEmpty());
        return (isComplete ? firstPart : firstPart.clearListedVersion()).build();
    }

    /** Passes the parts that follow the first to {@code partSender}, which must set {@code previous_epoch}. */
    public void sendResults(Consumer<RestoreRecords.Builder> partSender) throws IOException {
        List<StoredRecord> batch = new ArrayList<>();
        results.visitRecords(result -> {
            batch.add(result);
            if (batch.size() == Limits.MAX_IMPORTED_KEYS) {
                partSender.accept(createPart().addAllListedResults(batch));
                batch.clear();
            }
        });
        if (!batch.isEmpty()) {
            partSender.accept(createPart().addAllListedResults(batch));
        }
    }

    private RestoreRecords.Builder createPart() {
        return RestoreRecords.newBuilder().setCustomerId(customerId).setHasMore(true);
    }

    @Override
    public void close() throws IOException {
        results.close();
    }
}
