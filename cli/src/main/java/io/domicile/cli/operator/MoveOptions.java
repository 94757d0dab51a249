package io.domicile.cli.operator;

import io.domicile.cli.console.CheckedOptions;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.client.Move;
import io.domicile.server.pki.MoveJson;
import io.domicile.server.pki.ReceiptJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options of every command whose result is one move. A picocli mixin. */
public final class MoveOptions implements CheckedOptions {
    @Option(names = "--wait", description = "Return only once the move is done or aborted.")
    private boolean shouldWait;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "600",
            description = "With --wait: stop waiting after this time; the move goes on. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Option(
            names = "--receipt",
            paramLabel = "FILE",
            description = "Write the erasure receipt to this new file. Implies --wait.")
    private @Nullable Path receiptFile;

    @Override
    public Optional<String> findConflict(ParseResult arguments) {
        if (receiptFile != null
                && (Files.isDirectory(receiptFile)
                        || !Files.isWritable(receiptFile.toAbsolutePath().resolveSibling(".")))) {
            return Optional.of("--receipt " + receiptFile + " must be a file in an existing, writable directory");
        }
        return arguments.hasMatchedOption("--timeout")
                        && (timeoutSeconds < 0 || !(isWaiting() || arguments.hasMatchedOption("--from")))
                ? Optional.of("--timeout must not be negative, and needs --wait or --receipt")
                : Optional.empty();
    }

    public Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    public boolean isWaiting() {
        return shouldWait || receiptFile != null;
    }

    /** Like {@link #printMove}, and fails if the move has been aborted. */
    public void printStartedMove(Console console, Function<String, Move> moveReader, Move move) {
        if (printMove(console, moveReader, move).state() == Move.State.ABORTED) {
            throw new CommandException("move_aborted", "move " + move.moveId() + " was aborted; the customer stays");
        }
    }

    /** Waits if asked to, prints the move and writes its receipt. Returns the status that it printed. */
    Move printMove(Console console, Function<String, Move> moveReader, Move move) {
        Move latest = isWaiting()
                ? MoveWaiter.waitUntilFinished(moveReader, move, getTimeout(), console::printProgress)
                : move;
        MoveJson json = MoveJson.of(latest);
        console.printResult(
                json,
                () -> MoveWaiter.describeMove(latest)
                        + Optional.ofNullable(json.receipt())
                                .flatMap(ReceiptJson::describeRemainingBytes)
                                .map(problem -> ", but " + problem)
                                .orElse(""));
        if (receiptFile != null) {
            if (json.receipt() == null) {
                throw new CommandException("move_aborted", "move " + move.moveId() + " was aborted and has no receipt");
            }
            Path file = receiptFile;
            ReceiptJson receipt = json.receipt();
            CommandFiles.writeAfterChange(
                    "the move is done, and 'move show " + move.moveId() + " --receipt FILE' saves its receipt",
                    () -> ReceiptFiles.writeReceipt(file, receipt));
        }
        return latest;
    }
}
