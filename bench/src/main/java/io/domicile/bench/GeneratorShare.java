package io.domicile.bench;

import java.util.regex.Pattern;

/**
 * One generator's part of a run that {@code count} processes drive together.
 *
 * @param runName equal in all generators of the run, and not used before on the cluster
 * @param index from 0 to {@code count - 1}
 */
public record GeneratorShare(String runName, int index, int count) {
    private static final int MAX_COUNT = 1000;
    private static final Pattern RUN_NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    /** The share of a generator that drives the whole run. */
    public static final GeneratorShare ALL = new GeneratorShare("single", 0, 1);

    public GeneratorShare {
        if (!RUN_NAME.matcher(runName).matches()) {
            throw new IllegalArgumentException("the run name must be 1 to 64 letters, digits, '_' and '-'");
        }
        if (count < 1 || count > MAX_COUNT) {
            throw new IllegalArgumentException("the generator count must be from 1 to " + MAX_COUNT + ", not " + count);
        }
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "the generator index must be from 0 to " + (count - 1) + ", not " + index);
        }
    }

    /** Returns whether {@code position}, in [0, 1), is in this generator's part of that interval. */
    public boolean containsPosition(double position) {
        return (int) (position * count) == index;
    }
}
