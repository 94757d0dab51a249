package io.domicile.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Repeats a failed read of one file, and tells a media error from an outage of the device. Callers overwrite a range
 * after a media error, so an outage must never count as one.
 *
 * <p>The errno is not sufficient, because the page cache reports every failure as EIO. So a range has a media error only
 * if its read keeps failing while, between the attempts, the device delivers another block of the file.
 */
abstract class RetryingReader {
    /** One attempt to read a range. */
    interface ReadAttempt {
        void run() throws IOException;
    }

    private static final List<Errno> MEDIA_ERRORS =
            List.of(Errno.EIO, Errno.ENODATA, Errno.EBADMSG, Errno.EILSEQ, Errno.EUCLEAN);

    /** The delay starts at 1 ms and doubles, so the retries end after about 2 s. */
    private static final int MAX_RETRY_COUNT = 11;

    private static final int REQUIRED_MEDIA_ERROR_COUNT = 4;

    abstract long getSizeBytes();

    abstract int getBlockBytes();

    /** Returns whether one attempt reads the block at {@code blockOffset} from the device, not from the page cache. */
    abstract boolean probeBlock(long blockOffset);

    abstract void delayRetry(long delayMillis);

    /**
     * Repeats {@code attempt}, which has just failed, until it succeeds.
     *
     * @throws UnreadableRangeException after a media error
     * @throws UncheckedIOException if another error outlasts the retries
     */
    final void retryRead(String path, long offset, int lengthBytes, ReadAttempt attempt) {
        int mediaErrorCount = 0;
        for (int retryCount = 1; ; retryCount++) {
            delayRetry(1L << (retryCount - 1));
            boolean deviceAvailable = isDeviceAvailable();
            try {
                attempt.run();
                return;
            } catch (IOException e) {
                boolean mediaError = deviceAvailable && MEDIA_ERRORS.stream().anyMatch(errno -> errno.isCauseOf(e));
                mediaErrorCount = mediaError ? mediaErrorCount + 1 : 0;
                if (mediaErrorCount == REQUIRED_MEDIA_ERROR_COUNT) {
                    throw new UnreadableRangeException(path, offset, lengthBytes, e);
                }
                if (mediaErrorCount == 0 && retryCount >= MAX_RETRY_COUNT) {
                    throw new UncheckedIOException(
                            "Cannot read " + path + " after " + retryCount + " retries: " + e.getMessage(), e);
                }
            }
        }
    }

    /** Also returns true for a file of one block, so the reader of such a file must use {@link RedundantFiles}. */
    private boolean isDeviceAvailable() {
        int blockBytes = getBlockBytes();
        long lastBlockIndex = (getSizeBytes() - 1) / blockBytes;
        return lastBlockIndex == 0
                || LongStream.of(0, lastBlockIndex / 2, lastBlockIndex)
                        .anyMatch(index -> probeBlock(index * blockBytes));
    }
}
