package io.domicile.testing.simulation;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
final class Draws {
    private Draws() {}

    static boolean drawChance(RandomGenerator random, double probability) {
        return random.nextDouble() < probability;
    }

    static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Draws from {@code min} to {@code max}, with every order of magnitude equally likely. */
    static int drawLogUniform(RandomGenerator random, int min, int max) {
        return (int) (min * StrictMath.pow((double) max / min, random.nextDouble()));
    }
}
