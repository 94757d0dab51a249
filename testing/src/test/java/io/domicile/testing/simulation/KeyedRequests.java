package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Gives one customer's requests idempotency keys, and knows which of them the product must still retain. */
final class KeyedRequests {
    private record FirstUse(Request request, long millis) {}

    private final String marker;
    private final LongSupplier trueMillis;
    private final Map<ByteString, FirstUse> firstUsesByKey = new LinkedHashMap<>();
    private int keyCount;

    KeyedRequests(String marker, LongSupplier trueMillis) {
        this.marker = marker;
        this.trueMillis = trueMillis;
    }

    /** Returns {@code request} with a new key. */
    Request addKey(Request request) {
        int keyNumber = keyCount++;
        Request.Builder keyed = request.toBuilder().setIdempotencyKey(ByteString.copyFromUtf8(marker + keyNumber));
        if (request.hasStartMove() || request.hasCreateCustomer()) {
            keyed.setIdempotencyKeyDigest(ByteString.copyFromUtf8("digest " + keyNumber));
        }
        firstUsesByKey.put(keyed.getIdempotencyKey(), new FirstUse(keyed.build(), trueMillis.getAsLong()));
        return keyed.build();
    }

    /** Returns whether {@code request} has a key whose first use is within the retention time. */
    boolean isRetained(Request request) {
        FirstUse firstUse = firstUsesByKey.get(request.getIdempotencyKey());
        return firstUse != null
                && trueMillis.getAsLong() - firstUse.millis() < ShardSettings.DEFAULT.idempotencyRetentionMillis();
    }

    void forgetKeys() {
        firstUsesByKey.clear();
    }

    List<Request> listRetained(Predicate<Request> filter) {
        return firstUsesByKey.values().stream()
                .map(FirstUse::request)
                .filter(filter.and(this::isRetained))
                .toList();
    }
}
