package io.domicile.cli.feed;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.cli.transfer.FileLocks;
import io.domicile.cli.transfer.Retries;
import io.domicile.client.BlockingClient;
import io.domicile.client.FeedEvent;
import io.domicile.client.FeedPage;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import io.domicile.protocol.Digest;
import io.domicile.server.json.FeedEventJson;
import io.domicile.server.json.StrictJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the output of {@code feed read}. The checkpoint follows the output, so a crash repeats events and loses none. */
public final class FeedPrinter {
    private static final int CHECKPOINT_FORMAT_VERSION = 1;

    @Option(
            names = "--from",
            paramLabel = "START",
            description =
                    "Without a saved position: snapshot (the default) begins with all records, now with the next change.")
    private FeedStart start = FeedStart.SNAPSHOT;

    @Option(names = "--checkpoint", paramLabel = "FILE", description = "Save the position in FILE, and resume from it.")
    private @Nullable Path checkpointFile;

    @Option(names = "--follow", description = "Keep printing new events until interrupted.")
    private boolean follows;

    @Option(
            names = "--accept-gaps",
            description = "Print an event of type gap where the feed lacks changes, instead of failing with feed_gap.")
    private boolean acceptsGaps;

    /** The command waits only once for each postponed snapshot, since a quarantine can last for ever. */
    private final Set<Digest> postponedDigests = new HashSet<>();

    private record FeedCheckpoint(int formatVersion, List<String> cursors) {}

    private record RangePage(int range, FeedPage page) {}

    /** Prints {@code events} as JSON Lines, or fails if standard output is closed or full. */
    public static void printEvents(Console console, List<? extends FeedEvent> events) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (FeedEvent event : events) {
            lines.writeBytes(StrictJson.encode(FeedEventJson.of(event)));
            lines.write('\n');
        }
        console.getOutput().writeBytes(lines.toByteArray());
        if (console.getOutput().checkError()) {
            throw new CommandException("io_error", "standard output is closed or full");
        }
    }

    void printFeed(Console console, BlockingClient client) throws IOException {
        try (FileChannel _ = FileLocks.lockCheckpoint(checkpointFile)) {
            List<String> cursors = new ArrayList<>(loadCursors(client));
            saveCursors(cursors);
            long[] endTimes = new long[cursors.size()];
            Arrays.fill(endTimes, follows ? Long.MAX_VALUE : readCurrentTime(client));
            OutputFile.terminateLastLine(console);
            // An idle range answers only after its poll, so all ranges are read at once.
            Map<Integer, CompletableFuture<RangePage>> openReads = new LinkedHashMap<>();
            for (int range = 0; range < cursors.size(); range++) {
                openReads.put(range, startRead(client, range, cursors.get(range)));
            }
            while (!openReads.isEmpty()) {
                RangePage next = awaitAnyPage(openReads.values());
                int range = next.range();
                FeedPage page = next.page();
                openReads.remove(range);
                printEvents(console, page.events());
                if (checkpointFile != null && !page.events().isEmpty()) {
                    OutputFile.syncFile();
                }
                cursors.set(range, page.cursor());
                saveCursors(cursors);
                if (!follows) {
                    endTimes[range] = Math.max(endTimes[range], findCompleteTime(client, page));
                }
                if (page.resolvedTime() < endTimes[range]) {
                    openReads.put(range, startRead(client, range, page.cursor()));
                }
            }
        }
    }

    private CompletableFuture<RangePage> startRead(BlockingClient client, int range, String cursor) {
        GapPolicy gaps = acceptsGaps ? GapPolicy.ACCEPT : GapPolicy.FAIL;
        return CompletableFuture.supplyAsync(
                () -> new RangePage(range, Retries.sendRequest(() -> client.readChanges(cursor, gaps))),
                Thread::startVirtualThread);
    }

    private static RangePage awaitAnyPage(Collection<CompletableFuture<RangePage>> reads) {
        try {
            return (RangePage) CompletableFuture.anyOf(reads.toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Returns the resolved time at which the reader has all records of the snapshots in {@code page}, or 0. */
    private long findCompleteTime(BlockingClient client, FeedPage page) {
        long completeTime = 0;
        boolean hasNewPostponement = false;
        for (FeedEvent event : page.events()) {
            if (event instanceof FeedEvent.Snapshot snapshot) {
                if (snapshot.customerId().isEmpty()) {
                    hasNewPostponement |= postponedDigests.add(snapshot.digest());
                } else if (!snapshot.isLast()) {
                    completeTime = Math.max(completeTime, page.resolvedTime() + 1);
                } else if (snapshot.completeTime() > snapshot.time()) {
                    completeTime = Math.max(completeTime, snapshot.completeTime());
                }
            }
        }
        return hasNewPostponement ? Math.max(completeTime, readCurrentTime(client)) : completeTime;
    }

    /** Returns the present on the cluster's clock, which can differ from this machine's. */
    private static long readCurrentTime(BlockingClient client) {
        FeedPage page = new FeedPage(
                List.of(),
                Retries.sendRequest(() -> client.openFeed(FeedStart.NOW, GapPolicy.ACCEPT))
                        .getFirst(),
                0,
                0);
        while (page.resolvedTime() == 0) {
            String cursor = page.cursor();
            page = Retries.sendRequest(() -> client.readChanges(cursor));
        }
        return page.resolvedTime();
    }

    private List<String> loadCursors(BlockingClient client) {
        if (checkpointFile == null || !Files.exists(checkpointFile)) {
            return Retries.sendRequest(() -> client.openFeed(start));
        }
        FeedCheckpoint saved = CommandFiles.readJson(checkpointFile, FeedCheckpoint.class);
        CommandException.requireArgument(
                saved.formatVersion() == CHECKPOINT_FORMAT_VERSION
                        && !saved.cursors().isEmpty(),
                checkpointFile + " is not a checkpoint of 'feed read' in format " + CHECKPOINT_FORMAT_VERSION);
        return saved.cursors();
    }

    private void saveCursors(List<String> cursors) {
        if (checkpointFile != null) {
            CommandFiles.writeJson(checkpointFile, new FeedCheckpoint(CHECKPOINT_FORMAT_VERSION, cursors));
        }
    }
}
