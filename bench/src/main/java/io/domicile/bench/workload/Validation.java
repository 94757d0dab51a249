package io.domicile.bench.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks of workload fields. Each failure is an {@link IllegalArgumentException} that names the field. */
final class Validation {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,39}");

    private Validation() {}

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    static void requirePresent(String field, @Nullable Object value) {
        require(value != null, field + " is required");
    }

    static void requireRange(String field, double value, double min, double max) {
        require(
                value >= min && value <= max,
                field + " must be from " + formatNumber(min) + " to " + formatNumber(max) + ", not "
                        + formatNumber(value));
    }

    static void requireWeight(String field, double value) {
        require(value > 0 && Double.isFinite(value), field + " must be positive, not " + formatNumber(value));
    }

    static void requireName(String field, @Nullable String name) {
        require(
                name != null && NAME.matcher(name).matches(),
                field + " must be 1 to 40 lowercase letters, digits, '-' and '_', starting with a letter");
    }

    static void requireDistinct(String field, List<String> names) {
        Set<String> seen = new HashSet<>();
        names.forEach(name -> require(seen.add(name), field + " has two elements named '" + name + "'"));
    }

    static <T> List<T> copyOrEmpty(@Nullable List<T> list) {
        return list == null ? List.of() : List.copyOf(list);
    }

    static <T> List<T> copyNonEmpty(String field, @Nullable List<T> list) {
        List<T> copy = copyOrEmpty(list);
        require(!copy.isEmpty(), field + " needs at least one element");
        return copy;
    }

    private static String formatNumber(double value) {
        return value == (long) value ? Long.toString((long) value) : Double.toString(value);
    }
}
