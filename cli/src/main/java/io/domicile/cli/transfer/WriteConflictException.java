package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.client.ErrorCode;
import java.util.List;

/** {@link ConditionalPuts} has written all records but those of {@link #getKeys}, which have a concurrent writer. */
final class WriteConflictException extends CommandException {
    private static final long serialVersionUID = 1;

    private final transient List<String> keys;

    WriteConflictException(List<String> keys) {
        super(
                ErrorCode.CONDITION_FAILED.getCodeName(),
                "the record was not written, because another writer changed it during %d attempts"
                        .formatted(ConditionalPuts.MAX_CONFLICTS_PER_KEY));
        this.keys = List.copyOf(keys);
    }

    List<String> getKeys() {
        return keys;
    }
}
