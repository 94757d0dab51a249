package io.domicile.client;

/**
 * One page of a customer's records, in the byte order of their UTF-8 keys.
 *
 * @param limit the maximum record count, from 1 to 10,000; a page also ends once it reaches 1 MiB
 * @param afterKey the last key of the previous page; empty for the first page
 */
public record ScanQuery(Contents prefix, int limit, boolean reverse, boolean keysOnly, Contents afterKey) {
    public static final int DEFAULT_LIMIT = 100;

    /** Returns the query for the first {@value #DEFAULT_LIMIT} records whose keys start with {@code prefix}. */
    public static ScanQuery ofPrefix(String prefix) {
        return new ScanQuery(Contents.ofUtf8(prefix), DEFAULT_LIMIT, false, false, Contents.EMPTY);
    }

    public ScanQuery withLimit(int limit) {
        return new ScanQuery(prefix, limit, reverse, keysOnly, afterKey);
    }

    public ScanQuery withReverse(boolean reverse) {
        return new ScanQuery(prefix, limit, reverse, keysOnly, afterKey);
    }

    public ScanQuery withKeysOnly(boolean keysOnly) {
        return new ScanQuery(prefix, limit, reverse, keysOnly, afterKey);
    }

    public ScanQuery withAfterKey(Contents afterKey) {
        return new ScanQuery(prefix, limit, reverse, keysOnly, afterKey);
    }
}
