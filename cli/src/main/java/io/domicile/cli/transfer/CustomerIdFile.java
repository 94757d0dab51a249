package io.domicile.cli.transfer;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;

/** A UTF-8 file with one customer id per line. */
public final class CustomerIdFile {
    private static final int MAX_ID_COUNT = 1_000_000;

    /** Allows for a byte order mark and a carriage return. */
    private static final int MAX_LINE_BYTES = Limits.MAX_CUSTOMER_ID_BYTES + 4;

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

    private static String decodeId(Path file, LineReader.Line line) {
        String location = file + ", line " + line.number() + ": ";
        if (line.bytes() == null) {
            throw CommandException.createInvalidArgument(
                    location + "a customer id has at most " + Limits.MAX_CUSTOMER_ID_BYTES + " bytes");
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(line.bytes()))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new CommandException(CommandException.INVALID_ARGUMENT, location + LineReader.ENCODING_ADVICE, e);
        }
    }
}
