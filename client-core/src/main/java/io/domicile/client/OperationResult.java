package io.domicile.client;

/**
 * The state of a record after one operation.
 *
 * @param version 0 if the record does not exist
 * @param value for a get, the value; for an add, the sum (see {@link Contents#parseLong}); otherwise empty
 */
public record OperationResult(long version, Contents value) {
    public boolean exists() {
        return version != 0;
    }
}
