package io.domicile.client;

import java.util.OptionalLong;

/**
 * What must hold for a record, or the whole request fails with {@code condition_failed}.
 *
 * @param version the record exists and has this version
 * @param absent the record does not exist
 * @param present the record exists
 */
public record Condition(OptionalLong version, boolean absent, boolean present) {
    public static final Condition NONE = new Condition(OptionalLong.empty(), false, false);
    public static final Condition IF_ABSENT = new Condition(OptionalLong.empty(), true, false);
    public static final Condition IF_PRESENT = new Condition(OptionalLong.empty(), false, true);

    public static Condition ifVersion(long version) {
        return new Condition(OptionalLong.of(version), false, false);
    }
}
