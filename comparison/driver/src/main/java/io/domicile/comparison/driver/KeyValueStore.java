package io.domicile.comparison.driver;

import java.util.concurrent.CompletableFuture;

/** The asynchronous client of a store under test. Keys are eight hexadecimal digits, uniformly distributed. */
public interface KeyValueStore extends AutoCloseable {
    /** Stores the first value of {@code key}. */
    default CompletableFuture<?> insertValue(String key, byte[] value) {
        return putValue(key, value);
    }

    /** Completes once {@code value} is durable on a majority of the nodes. */
    CompletableFuture<?> putValue(String key, byte[] value);

    /** Performs a linearizable read of an existing key. */
    CompletableFuture<byte[]> getValue(String key);

    @Override
    void close();
}
