package io.domicile.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.domicile.protocol.wire.HoldState;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.disk.ReservedDescriptors;
import io.domicile.storage.disk.SpaceErrors;
import io.domicile.transport.Identity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends JSON lines to one file per UTC day, with one sync per batch. An order runs only after its line is durable, so
 * a crash can lose the result of an order but never its author. Thread-safe, and never blocks.
 */
public final class AuditLog implements AutoCloseable {
    /** The detail of the {@code unavailable} error for an order that could not be recorded. */
    public static final String FAILURE_DETAIL = "the node cannot write its audit log";

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_WAITING_LINES = 10_000;

    /** Without it, an abandoned order would run when a hung disk resumes. */
    private static final long ORDER_TIMEOUT_SECONDS = 5;

    /** The sync of a growing file commits the file system's journal, which delays the commits of the node's logs. */
    private static final long MIN_SYNC_INTERVAL_NANOS = 25_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** The port on which an order arrived. */
    public enum Protocol {
        HTTP,
        CLIENT
    }

    /** A durable order that awaits its result. */
    public interface RecordedOrder {
        /** {@code outcome} is {@code accepted}, {@code redirected} or an error code. */
        void recordResult(String outcome, @Nullable String moveId, @Nullable Holds holds);

        default void recordResult(String outcome, @Nullable String moveId) {
            recordResult(outcome, moveId, null);
        }
    }

    /** What a customer's legal holds forbid after an edit, which has {@code commitTime} in microseconds since the epoch. */
    public record Holds(long commitTime, boolean hasHolds, boolean blocksMove) {
        Holds(HoldState state) {
            this(state.getCommitTime(), state.getHasHolds(), state.getBlocksMove());
        }
    }

    record OrderLine(
            int formatVersion,
            String time,
            String id,
            String node,
            String user,
            String role,
            String userRegion,
            String protocol,
            Order order) {}

    record ResultLine(
            int formatVersion,
            String time,
            String id,
            String outcome,
            @Nullable String moveId,
            @Nullable Holds holds) {}

    private record WaitingLine(Object line, CompletableFuture<Boolean> durable) {}

    private final Path directory;
    private final String nodeName;
    private final BlockingQueue<WaitingLine> waitingLines = new ArrayBlockingQueue<>(MAX_WAITING_LINES);
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("audit").daemon().factory());
    private final AtomicLong failureCount = new AtomicLong();
    private boolean hasCreatedDirectory;
    private boolean isFailing;
    private long nextSyncNanos = System.nanoTime();

    /** Creates {@code directory} if it is missing. On a full volume, the first line that finds space creates it. */
    public AuditLog(Path directory, String nodeName) throws IOException {
        this.directory = directory;
        this.nodeName = nodeName;
        try {
            createDirectory();
        } catch (IOException e) {
            if (!SpaceErrors.isOutOfSpace(e)) {
                throw new IOException(describeUnwritable() + " (" + e + ")", e);
            }
        }
        if (Files.exists(directory) && !Files.isWritable(directory)) {
            throw new IOException(describeUnwritable());
        }
    }

    private String describeUnwritable() {
        return "audit_directory " + directory
                + " is not writable; give it to the node's user, and under systemd put it below /var/log/domicile or add it to ReadWritePaths";
    }

    /** The future fails if the order is not durable within 5 s. The caller must then refuse it. */
    @SuppressWarnings("FutureReturnValueIgnored") // A lost result is counted and logged.
    public CompletableFuture<RecordedOrder> recordOrder(Identity user, Protocol protocol, Order order) {
        String id = UUID.randomUUID().toString();
        OrderLine line = new OrderLine(
                FORMAT_VERSION,
                Instant.now().toString(),
                id,
                nodeName,
                user.name(),
                user.role().name().toLowerCase(Locale.ROOT),
                user.region(),
                protocol.name().toLowerCase(Locale.ROOT),
                order);
        return appendLine(line)
                .orTimeout(ORDER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenApply(durable -> (outcome, moveId, holds) -> appendLine(
                        new ResultLine(FORMAT_VERSION, Instant.now().toString(), id, outcome, moveId, holds)));
    }

    /** Returns the number of lines that could not be written. */
    public long getFailureCount() {
        return failureCount.get();
    }

    /** Writes the waiting lines first. */
    @Override
    public void close() {
        writer.close();
    }

    private CompletableFuture<Boolean> appendLine(Object line) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        try {
            waitingLines.add(new WaitingLine(line, durable));
            writer.execute(this::writeBatch);
        } catch (IllegalStateException | RejectedExecutionException fullOrClosed) {
            failureCount.incrementAndGet();
            durable.completeExceptionally(fullOrClosed);
        }
        return durable;
    }

    private void writeBatch() {
        List<WaitingLine> batch = new ArrayList<>();
        if (waitingLines.isEmpty()) {
            return;
        }
        LockSupport.parkNanos(nextSyncNanos - System.nanoTime());
        waitingLines.drainTo(batch);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (WaitingLine waiting : batch) {
            text.writeBytes(StrictJson.encode(waiting.line()));
            text.write('\n');
        }
        try {
            appendDurably(directory.resolve(LocalDate.now(ZoneOffset.UTC) + ".jsonl"), text.toByteArray());
            isFailing = false;
            batch.forEach(waiting -> waiting.durable().complete(true));
        } catch (IOException e) {
            if (!isFailing) {
                LOG.error("Cannot write the audit log, so this node refuses moves and erasures: {}", e.toString());
            }
            isFailing = true;
            failureCount.addAndGet(batch.size());
            batch.forEach(waiting -> waiting.durable().completeExceptionally(e));
        }
    }

    /** Opens the file for each batch, so that an operator can move it away at any time. */
    private void appendDurably(Path file, byte[] text) throws IOException {
        if (!hasCreatedDirectory) {
            createDirectory();
        }
        try (FileChannel channel = ReservedDescriptors.openChannel(file, CREATE, READ, WRITE)) {
            // Several nodes may share the directory. Closing the channel releases the lock after a failure.
            FileLock lock = channel.lock();
            long size = channel.size();
            if (size == 0) {
                // Before the first line, because another node that finds a line relies on the file's entry.
                syncDirectory(directory);
            }
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            ByteBuffer output = ByteBuffer.allocate(text.length + 1);
            if (size > 0 && channel.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n') {
                // Ends the torn line of a crash or a full disk.
                output.put((byte) '\n');
            }
            output.put(text).flip();
            while (output.hasRemaining()) {
                channel.write(output, size + output.position());
            }
            lock.release();
            nextSyncNanos = System.nanoTime() + MIN_SYNC_INTERVAL_NANOS;
            // Results need the sync too: 'region recover' repeats an erasure only if its result is 'accepted'.
            channel.force(false);
        }
    }

    private void createDirectory() throws IOException {
        syncDirectory(Files.createDirectories(directory).resolve(".."));
        hasCreatedDirectory = true;
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = ReservedDescriptors.openChannel(path, READ)) {
            channel.force(true);
        }
    }
}
