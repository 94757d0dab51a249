package io.domicile.cli.transfer;

import io.domicile.client.Contents;
import io.domicile.client.Operation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The record of one input line. */
public record Put(String key, Contents value, @Nullable Instant deadline) {
    Operation toOperation() {
        Operation operation = Operation.put(key, value);
        return deadline == null ? operation : operation.withDeadline(deadline);
    }

    /** Omits the contents. */
    @Override
    public String toString() {
        return "Put";
    }
}
