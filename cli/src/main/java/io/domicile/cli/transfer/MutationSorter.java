package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.console.Problems;
import io.domicile.cli.transfer.SpillFile.RunReader;
import io.domicile.protocol.wire.StoredRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a sequence of mutations into the records that they leave, in key order. It is an external merge sort. */
final class MutationSorter implements Closeable {
    static final int DEFAULT_BUFFER_BYTES = 16 << 20;

    /** The objects of one buffered mutation. */
    private static final int MUTATION_OVERHEAD_BYTES = 192;

    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** For equal keys, the newest run is first. */
    private static final Comparator<RunReader> MERGE_ORDER = Comparator.comparing(RunReader::getKey, KEY_ORDER)
            .thenComparing(RunReader::getRunIndex, Comparator.reverseOrder());

    /** Receives the sorted records. */
    @FunctionalInterface
    interface RecordConsumer {
        void acceptRecord(StoredRecord record) throws IOException;
    }

    private final Path spillDirectory;
    private final long maxBufferedBytes;
    private final TreeMap<ByteString, StoredRecord> bufferedMutations = new TreeMap<>(KEY_ORDER);
    private long bufferedBytes;
    private @Nullable SpillFile spillFile;

    MutationSorter(Path spillDirectory, long maxBufferedBytes) {
        this.spillDirectory = spillDirectory;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Unlike {@code /tmp}, {@code /var/tmp} is not in memory. */
    static Path selectSpillDirectory(@Nullable Path outputFile) {
        return outputFile != null
                ? outputFile.resolveSibling(".")
                : Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));
    }

    /** Overrides the earlier mutations of the same key. */
    void addMutation(StoredRecord mutation) throws IOException {
        StoredRecord previous = bufferedMutations.put(mutation.getKey(), mutation);
        bufferedBytes += mutation.getSerializedSize()
                + (previous == null ? MUTATION_OVERHEAD_BYTES : -previous.getSerializedSize());
        if (bufferedBytes >= maxBufferedBytes) {
            spillBuffer();
        }
    }

    /** Can be called repeatedly. */
    void visitRecords(RecordConsumer consumer) throws IOException {
        RecordConsumer deletionFilter = mutation -> {
            if (!mutation.getDeleted()) {
                consumer.acceptRecord(mutation);
            }
        };
        if (spillFile != null) {
            mergeRuns(spillBuffer(), deletionFilter);
            return;
        }
        for (StoredRecord mutation : bufferedMutations.values()) {
            deletionFilter.acceptRecord(mutation);
        }
    }

    void discardMutations() throws IOException {
        clearBuffer();
        if (spillFile != null) {
            spillFile.close();
            spillFile = null;
        }
    }

    @Override
    public void close() throws IOException {
        discardMutations();
    }

    private SpillFile spillBuffer() throws IOException {
        try {
            if (spillFile == null) {
                spillFile = new SpillFile(spillDirectory);
            }
            spillFile.appendRun(bufferedMutations.values());
            clearBuffer();
            return spillFile;
        } catch (IOException e) {
            throw new IOException(
                    "cannot write a temporary file in " + spillDirectory + ": "
                            + Problems.create(e).detail(),
                    e);
        }
    }

    private void clearBuffer() {
        bufferedMutations.clear();
        bufferedBytes = 0;
    }

    private static void mergeRuns(SpillFile file, RecordConsumer consumer) throws IOException {
        Queue<RunReader> readers = new PriorityQueue<>(MERGE_ORDER);
        for (RunReader reader : file.openRuns()) {
            if (reader.readKey()) {
                readers.add(reader);
            }
        }
        ByteString previousKey = null;
        while (!readers.isEmpty()) {
            RunReader reader = readers.remove();
            StoredRecord mutation = reader.readMutation();
            if (!mutation.getKey().equals(previousKey)) {
                consumer.acceptRecord(mutation);
            }
            previousKey = mutation.getKey();
            if (reader.readKey()) {
                readers.add(reader);
            }
        }
    }
}
