package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Limits;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;

/** A UTF-8 file with one customer id per line. */
public final class CustomerIdFile {
    private static final int MAX_ID_COUNT = 1_000_000;

    /** Allows for a JSON string that escapes every byte. */
    static final int MAX_LINE_BYTES = 4096;

    private CustomerIdFile() {}

    /** Returns the distinct ids of {@code file}, or of standard input for {@code -}, in their order. */
    public static Set<String> readIds(Console console, Path file) throws IOException {
        Set<String> ids = new LinkedHashSet<>();
        try (InputStream input = console.openInput(file)) {
            LineReader reader = new LineReader(input, MAX_LINE_BYTES);
            for (LineReader.Line line = reader.readLine(); line != null; line = reader.readLine()) {
                if (ids.add(decodeId(file, line)) && ids.size() > MAX_ID_COUNT) {
                    throw new CommandException(
                            CommandException.TOO_LARGE, file + " has more than " + MAX_ID_COUNT + " ids; split it");
                }
            }
        }
        return ids;
    }

    /** Returns the id of {@code line}, which is plain or a JSON string. */
    static String parseId(LineReader.Line line) {
        byte[] bytes = line.bytes();
        if (bytes == null) {
            throw new CommandException(CommandException.TOO_LARGE, "the line is too long for a customer id");
        }
        CommandException.requireArgument(ByteString.copyFrom(bytes).isValidUtf8(), LineReader.ENCODING_ADVICE);
        // An id starts with its issuer, so with neither whitespace nor a quote.
        String text = new String(bytes, StandardCharsets.UTF_8).stripLeading();
        if (text.startsWith("\"")) {
            return StrictJson.parse(bytes, String.class);
        }
        // Trimming could select another customer, because an id of an earlier release can end with whitespace.
        CommandException.requireArgument(
                !endsWithWhitespace(text),
                "the line ends with whitespace; remove it, or write the id as a JSON string if it has that whitespace");
        return text;
    }

    /** Returns the line that {@link #parseId} reads as {@code customerId}. */
    public static String formatId(String customerId) {
        return endsWithWhitespace(customerId) || customerId.chars().anyMatch(Character::isISOControl)
                ? new String(StrictJson.encode(customerId), StandardCharsets.UTF_8)
                : customerId;
    }

    private static boolean endsWithWhitespace(String text) {
        return text.stripTrailing().length() < text.length();
    }

    private static String decodeId(Path file, LineReader.Line line) {
        try {
            String customerId = parseId(line);
            CommandException.requireArgument(
                    customerId.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_CUSTOMER_ID_BYTES,
                    "a customer id has at most " + Limits.MAX_CUSTOMER_ID_BYTES + " bytes");
            return customerId;
        } catch (CommandException | InvalidJsonException e) {
            throw new CommandException(
                    CommandException.INVALID_ARGUMENT, file + ", line " + line.number() + ": " + e.getMessage(), e);
        }
    }
}
