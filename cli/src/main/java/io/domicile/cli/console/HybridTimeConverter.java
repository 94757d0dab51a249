package io.domicile.cli.console;

import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Timestamps;
import java.time.format.DateTimeParseException;
import picocli.CommandLine;

/** Parses a time in RFC 3339 format, or in microseconds since the epoch as the change feed has it. */
public final class HybridTimeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return text.matches("[0-9]{1,18}")
                    ? Long.parseLong(text)
                    : HybridTimes.fromInstant(Timestamps.parseTime(text));
        } catch (DateTimeParseException | ArithmeticException _) {
            throw new CommandLine.TypeConversionException(
                    "expected a time with its zone, such as 2027-01-31T14:05:00Z, or microseconds since the epoch");
        }
    }
}
