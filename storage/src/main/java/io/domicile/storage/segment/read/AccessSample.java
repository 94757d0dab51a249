package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.ScanView;
import org.jspecify.annotations.Nullable;

/**
 * What some consecutive reads have asked for: a Bloom filter of their keys, and the first scan of newest records.
 * Applications give all customers the same keys, so it predicts the reads of any customer.
 */
final class AccessSample {
    private static final int WORD_COUNT = 256;
    private static final int WORD_INDEX_SHIFT = 2 * Byte.SIZE;

    /** With fewer keys and no scan, a customer has too few misses to save. */
    private static final int MIN_KEY_COUNT = 3;

    private final long[] words = new long[WORD_COUNT];
    private int keyCount;
    private byte @Nullable [] scannedPrefix;
    private int scannedRecordCount;

    void addKey(int keyHash) {
        keyCount += mayContainKey(keyHash) ? 0 : 1;
        words[selectWord(keyHash)] |= selectBits(keyHash);
    }

    void addScan(ScanView scan) {
        if (scannedPrefix == null) {
            scannedPrefix = scan.getPrefix().toByteArray();
            // A visitor takes one record beyond the limit, to learn whether there are more.
            scannedRecordCount = scan.getLimit() + 1;
        }
    }

    boolean mayContainKey(int keyHash) {
        return (selectBits(keyHash) & ~words[selectWord(keyHash)]) == 0;
    }

    boolean predictsSeveralMisses() {
        return keyCount >= MIN_KEY_COUNT || (keyCount > 0 && scannedPrefix != null);
    }

    byte @Nullable [] getScannedPrefix() {
        return scannedPrefix;
    }

    int getScannedRecordCount() {
        return scannedRecordCount;
    }

    private static int selectWord(int keyHash) {
        return (keyHash >>> WORD_INDEX_SHIFT) % WORD_COUNT;
    }

    /** A shift uses the lowest six bits of its distance. */
    private static long selectBits(int keyHash) {
        return (1L << keyHash) | (1L << (keyHash >>> Byte.SIZE));
    }
}
