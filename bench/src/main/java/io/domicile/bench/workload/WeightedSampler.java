package io.domicile.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Maps a uniform random number to an index, in proportion to the index's weight. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;

    public WeightedSampler(double... weights) {
        cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    public static <T> WeightedSampler create(List<T> elements, ToDoubleFunction<T> weight) {
        return new WeightedSampler(elements.stream().mapToDouble(weight).toArray());
    }

    public double getTotalWeight() {
        return cumulativeWeights.length == 0 ? 0 : cumulativeWeights[cumulativeWeights.length - 1];
    }

    /** Returns the index for {@code uniform} in [0, 1). An index of weight 0 is never returned. */
    public int sampleIndex(double uniform) {
        double target = uniform * getTotalWeight();
        int index = Arrays.binarySearch(cumulativeWeights, target);
        if (index < 0) {
            return -index - 1;
        }
        while (index < cumulativeWeights.length - 1 && cumulativeWeights[index] <= target) {
            index++;
        }
        return index;
    }
}
