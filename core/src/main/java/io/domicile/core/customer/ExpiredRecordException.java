package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import java.util.List;

/** A request has met a record whose deadline has passed. It has had no effect, and runs again once the record is deleted. */
public final class ExpiredRecordException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<ByteString> keys;

    /** {@code keys} are those of the expired records that are known, which may be none. */
    public ExpiredRecordException(List<ByteString> keys) {
        super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.keys = keys;
    }

    public List<ByteString> getKeys() {
        return keys;
    }
}
