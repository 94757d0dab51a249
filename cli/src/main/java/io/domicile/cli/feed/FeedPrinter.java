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
import io.domicile.server.json.FeedEventJson;
import io.domicile.server.json.StrictJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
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

    private record FeedCheckpoint(int formatVersion, List<String> cursors) {}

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
            long endTime = follows ? Long.MAX_VALUE : readCurrentTime(client);
            Queue<Integer> openRanges =
                    new ArrayDeque<>(IntStream.range(0, cursors.size()).boxed().toList());
            while (!openRanges.isEmpty()) {
                int range = openRanges.remove();
                FeedPage page = Retries.sendRequest(() -> client.readChanges(cursors.get(range)));
                printEvents(console, page.events());
                cursors.set(range, page.cursor());
                saveCursors(cursors);
                if (page.resolvedTime() < endTime) {
                    openRanges.add(range);
                }
            }
        }
    }

    /** Returns the present on the cluster's clock, which can differ from this machine's. */
    private static long readCurrentTime(BlockingClient client) {
        FeedPage page = new FeedPage(
                List.of(),
                Retries.sendRequest(() -> client.openFeed(FeedStart.NOW)).getFirst(),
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
