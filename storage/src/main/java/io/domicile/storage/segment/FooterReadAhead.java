package io.domicile.storage.segment;

import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.Segment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the next footers of an open, while the index takes the present one. */
final class FooterReadAhead {
    /** Two reads at once also keep a device busy whose pages are not cached. */
    private static final int READ_COUNT = 2;

    /**
     * A footer at its offset in an array of the segment's size.
     *
     * @param intactEndOffset the start of the first entry that is damaged or may be unreadable, or the segment's size
     */
    // Footers are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    record Footer(Segment segment, byte[] bytes, int intactEndOffset) {}

    private final SalvageReader reader;
    private final Executor executor;
    private final Iterator<Segment> unreadSegments;
    private final ArrayDeque<CompletableFuture<Footer>> reads = new ArrayDeque<>();
    private byte @Nullable [] takenBytes;

    FooterReadAhead(SalvageReader reader, List<Segment> segments, Executor executor) {
        this.reader = reader;
        this.executor = executor;
        unreadSegments = segments.iterator();
        for (int count = 0; count < READ_COUNT; count++) {
            startRead(null);
        }
    }

    /** Returns the next footer, which is valid until the next call, or null after the last. */
    @Nullable
    Footer takeFooter() {
        if (reads.isEmpty()) {
            return null;
        }
        startRead(takenBytes);
        Footer footer = awaitResult(reads.remove());
        takenBytes = footer.bytes;
        return footer;
    }

    /** Throws the task's own exception. */
    static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void startRead(byte @Nullable [] freeBytes) {
        if (unreadSegments.hasNext()) {
            Segment segment = unreadSegments.next();
            reads.add(CompletableFuture.supplyAsync(() -> readFooter(segment, freeBytes), executor));
        }
    }

    private Footer readFooter(Segment segment, byte @Nullable [] freeBytes) {
        byte[] bytes =
                freeBytes != null && freeBytes.length == segment.sizeBytes ? freeBytes : new byte[segment.sizeBytes];
        return new Footer(
                segment,
                bytes,
                reader.tryCopyFooter(segment, bytes)
                        ? FooterEntry.skipIntactEntries(bytes, segment.footerStart, segment.id)
                        : segment.footerStart);
    }
}
