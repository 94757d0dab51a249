package io.domicile.cli.transfer;

import io.domicile.cli.connection.Router;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * @param listedVersion 0 unless the input is a listing
 * @param idSupplier returns the customer id, or throws the reason to reject the line
 */
record InputCustomer(
        long lineNumber,
        long inputChecksum,
        ResidentIterator.@Nullable Position listingPosition,
        long listedVersion,
        Supplier<String> idSupplier) {
    /** Offers the customer's issuer to {@code router}, and returns the customer id. Call it in the order of the input. */
    String selectJurisdiction(Router router) {
        String customerId = idSupplier.get();
        router.selectJurisdiction(Router.getIssuer(customerId));
        return customerId;
    }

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
                    .map(line -> new InputCustomer(
                            line.number(), input.getChecksum(), null, 0, () -> CustomerIdFile.parseId(line)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
