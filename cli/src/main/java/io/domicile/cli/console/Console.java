package io.domicile.cli.console;

import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The standard streams, and the {@code --output} option of every command. Only results go to standard output. */
public final class Console {
    /** The file argument that stands for standard input or output. */
    public static final String STANDARD_STREAM = "-";

    private final InputStream input;
    private final PrintStream output;
    private final PrintStream errorOutput;

    @Option(
            names = {"-o", "--output"},
            scope = ScopeType.INHERIT,
            paramLabel = "FORMAT",
            defaultValue = "${env:DOMICILE_OUTPUT:-text}",
            description = "Result format: text or json. [DOMICILE_OUTPUT]")
    private Format format = Format.TEXT;

    private enum Format {
        TEXT,
        JSON
    }

    public Console(InputStream input, PrintStream output, PrintStream errorOutput) {
        this.input = input;
        this.output = output;
        this.errorOutput = errorOutput;
    }

    public boolean isJson() {
        return format == Format.JSON;
    }

    /** Returns standard output, for a result that is a stream. */
    public PrintStream getOutput() {
        return output;
    }

    public PrintStream getErrorOutput() {
        return errorOutput;
    }

    /** Opens {@code file}, or standard input if it is {@code -}. */
    public InputStream openInput(Path file) throws IOException {
        return file.toString().equals(STANDARD_STREAM) ? input : Files.newInputStream(file);
    }

    /** Reads all of {@code file}, and fails with {@code too_large} without buffering more than {@code maxBytes}. */
    public byte[] readInput(Path file, int maxBytes) throws IOException {
        try (InputStream stream = openInput(file)) {
            byte[] bytes = stream.readNBytes(maxBytes + 1);
            if (bytes.length > maxBytes) {
                throw new CommandException(
                        CommandException.TOO_LARGE, "input %s exceeds the limit of %d bytes".formatted(file, maxBytes));
            }
            return bytes;
        }
    }

    /** Prints {@code result} as JSON, or else its {@code text}. */
    public void printResult(Object result, Supplier<?> text) {
        if (isJson()) {
            printJson(result);
        } else {
            output.println(text.get().toString().stripTrailing());
        }
    }

    public void printJson(Object result) {
        output.print(StrictJson.encodeIndented(result));
    }

    /** Prints exactly {@code bytes}. On a terminal it also ends the line, so that the prompt starts on a new one. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null unless the streams are a terminal.
    public void printBytes(byte[] bytes) {
        output.writeBytes(bytes);
        if (System.console() != null) {
            output.println();
        }
    }

    /** Prints one line of progress or a warning. Thread-safe. */
    public void printProgress(String line) {
        errorOutput.println(line);
    }

    /** Prints a failure to standard error; as JSON, on one line and with the fields of the HTTP API's errors. */
    public void printError(ProblemJson error) {
        if (isJson()) {
            errorOutput.writeBytes(StrictJson.encode(error));
            errorOutput.println();
        } else {
            String hint = error.jurisdiction() == null ? "" : " (hint: jurisdiction " + error.jurisdiction() + ")";
            errorOutput.println("error: " + error.code() + ": " + error.detail() + hint);
        }
    }

    /** Replaces control characters by escapes, so that stored text cannot add lines or drive the terminal. */
    public static String escapeControlCharacters(String text) {
        StringBuilder escaped = new StringBuilder();
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isISOControl(character)) {
                escaped.append("\\x%02x".formatted((int) character));
            } else {
                escaped.append(character);
            }
        }
        return escaped.toString();
    }
}
