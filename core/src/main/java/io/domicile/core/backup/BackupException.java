package io.domicile.core.backup;

import io.domicile.protocol.wire.FailureCode;
import org.jspecify.annotations.Nullable;

/** A repository cannot answer a query. The message has no contents. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final FailureCode code;

    BackupException(FailureCode code, String detail) {
        this(code, detail, null);
    }

    BackupException(FailureCode code, String detail, @Nullable Throwable cause) {
        super(detail, cause);
        this.code = code;
    }

    public FailureCode getCode() {
        return code;
    }
}
