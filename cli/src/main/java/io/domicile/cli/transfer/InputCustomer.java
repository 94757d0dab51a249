package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.console.CommandException;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A customer to export.
 *
 * @param lineNumber its position in the input, from 1
 * @param inputChecksum the input's checksum at that position, for the {@link Checkpoint}
 * @param listingPosition null unless the input is a listing
 * @param idSupplier returns the customer id, or throws the reason to reject the line
 */
record InputCustomer(
        long lineNumber,
        long inputChecksum,
        ResidentIterator.@Nullable Position listingPosition,
        Supplier<String> idSupplier) {
    /** Returns the customers of the remaining lines of {@code input}. */
    static Iterator<InputCustomer> iterateLines(LineReader input) {
        return Stream.generate(() -> readCustomer(input))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .iterator();
    }

    private static Optional<InputCustomer> readCustomer(LineReader input) {
        try {
            return Optional.ofNullable(input.readLine())
                    .map(line -> new InputCustomer(line.number(), input.getChecksum(), null, () -> parseId(line)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String parseId(LineReader.Line line) {
        byte[] bytes = line.bytes();
        if (bytes == null) {
            throw new CommandException(CommandException.TOO_LARGE, "the line is too long for a customer id");
        }
        CommandException.requireArgument(ByteString.copyFrom(bytes).isValidUtf8(), LineReader.ENCODING_ADVICE);
        // No id starts with a quote, since it starts with its issuer.
        return bytes[0] == '"' ? StrictJson.parse(bytes, String.class) : new String(bytes, StandardCharsets.UTF_8);
    }
}
