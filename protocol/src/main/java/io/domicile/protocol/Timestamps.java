package io.domicile.protocol;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses the times in users' files, requests and options. */
public final class Timestamps {
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** RFC 3339 allows both, and {@code java.time} neither. */
    private static final Pattern LEAP_SECOND = Pattern.compile("(?<=T\\d\\d:\\d\\d:)60", Pattern.CASE_INSENSITIVE);

    private static final Pattern SUBNANOSECOND_DIGITS = Pattern.compile("(?<=\\.\\d{9})\\d+");

    private Timestamps() {}

    /**
     * Parses RFC 3339, also with a space in place of the {@code T}, and with an offset such as {@code +01} or {@code +0100}. A
     * leap second counts as the second before it.
     *
     * @throws DateTimeParseException whose message quotes {@code text}
     */
    public static Instant parseTime(String text) {
        String normalized = LEAP_SECOND.matcher(text.strip().replace(' ', 'T')).replaceFirst("59");
        return OffsetDateTime.parse(SUBNANOSECOND_DIGITS.matcher(normalized).replaceFirst(""), FORMAT)
                .toInstant();
    }
}
