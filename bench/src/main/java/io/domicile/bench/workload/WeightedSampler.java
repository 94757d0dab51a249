package io.domicile.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Maps a uniform random number to an index, in proportion to the index's weight. It uses Walker's alias method, so a
 * sample costs one cache miss however many weights there are.
 */
public final class WeightedSampler {
    private static final double THRESHOLD_SCALE = Integer.MAX_VALUE;

    private final double totalWeight;

    /** Two elements per index: the scaled probability of keeping the index, and the index to use otherwise. */
    private final int[] table;

    public WeightedSampler(double... weights) {
        int count = weights.length;
        totalWeight = Arrays.stream(weights).sum();
        table = new int[2 * count];
        double[] masses = new double[count];
        // Indexes with less than the mean mass are at the start of this array, and the others at its end.
        int[] worklist = new int[count];
        int smallCount = 0;
        int firstLarge = count;
        for (int index = 0; index < count; index++) {
            masses[index] = weights[index] / totalWeight * count;
            table[2 * index + 1] = index;
            worklist[masses[index] < 1 ? smallCount++ : --firstLarge] = index;
        }
        while (smallCount > 0 && firstLarge < count) {
            int small = worklist[--smallCount];
            int large = worklist[firstLarge];
            table[2 * small] = (int) (Math.max(0, masses[small]) * THRESHOLD_SCALE);
            table[2 * small + 1] = large;
            masses[large] -= 1 - masses[small];
            if (masses[large] < 1) {
                firstLarge++;
                worklist[smallCount++] = large;
            }
        }
    }

    public static <T> WeightedSampler create(List<T> elements, ToDoubleFunction<T> weight) {
        return new WeightedSampler(elements.stream().mapToDouble(weight).toArray());
    }

    public double getTotalWeight() {
        return totalWeight;
    }

    /** Returns the index for {@code uniform} in [0, 1). An index of weight 0 is never returned. */
    public int sampleIndex(double uniform) {
        double position = uniform * (table.length >> 1);
        int index = (int) position;
        // A mispredicted branch here would keep the cache misses of consecutive samples from overlapping.
        int keepMask = ((int) ((position - index) * THRESHOLD_SCALE) - table[2 * index]) >> 31;
        return (index & keepMask) | (table[2 * index + 1] & ~keepMask);
    }
}
