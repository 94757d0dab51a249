package io.domicile.testing.simulation;

import it.unimi.dsi.fastutil.Hash;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts how many elements each <em>site</em> of the product, such as a loop, visits in one step of a shard. The code
 * from {@link StepInstrumentation} calls it. Each instrumented copy of the product has its own static state.
 */
public final class StepWork {
    static final int MAX_ELEMENT_COUNT = 2_500;

    /** Copying this many bytes takes about as long as visiting an element. */
    private static final int BYTES_PER_ELEMENT = 256;

    private static final int REPORTED_FRAME_COUNT = 16;

    private static final class Site {
        long stepNumber;
        long elementCount;
        long maxElementCount;
        String firstViolation;
    }

    private static final Map<String, Site> SITES = new HashMap<>();
    private static String phaseName;
    private static long stepNumber;
    private static long exemptStepNumber;
    private static int taskDepth;
    private static long totalElementCount;

    private StepWork() {}

    static void setPhase(String name) {
        phaseName = name;
    }

    /** Returns a line for each site that has exceeded {@link #MAX_ELEMENT_COUNT}. */
    static String describeViolations() {
        return new TreeMap<>(SITES)
                .values().stream()
                        .filter(site -> site.firstViolation != null)
                        .map(site -> "one step visits up to " + site.maxElementCount + " elements, first "
                                + site.firstViolation)
                        .collect(Collectors.joining("\n"));
    }

    /** Returns the sum over all sites and steps. */
    static long getTotalElementCount() {
        return totalElementCount;
    }

    public static void beginTask() {
        stepNumber += taskDepth++ == 0 ? 1 : 0;
    }

    public static void endTask() {
        taskDepth--;
    }

    public static void beginStep() {
        stepNumber++;
    }

    /** A shard's start ends the replay of its log, and precedes all its events. */
    public static void exemptStep() {
        exemptStepNumber = stepNumber;
    }

    public static void countIteration(String siteName) {
        addCount(siteName, 1);
    }

    public static void countBytes(int byteCount, String siteName) {
        addCount(siteName, byteCount / BYTES_PER_ELEMENT);
    }

    public static void countElements(Object container, String siteName) {
        addCount(siteName, getSize(container));
    }

    /** Any insertion into a hash table can rehash it. */
    public static void countRehash(Object container, String siteName) {
        boolean isHashTable = container instanceof HashMap || container instanceof HashSet || container instanceof Hash;
        if (isHashTable && getSize(container) > MAX_ELEMENT_COUNT && taskDepth > 0) {
            checkCount(getSite(siteName), getSize(container));
        }
    }

    public static Stream<?> countStream(Stream<?> stream, String siteName) {
        return stream.peek(_ -> countIteration(siteName));
    }

    private static int getSize(Object container) {
        return switch (container) {
            case null -> 0;
            case Collection<?> collection -> collection.size();
            case Map<?, ?> map -> map.size();
            case byte[] bytes -> bytes.length / BYTES_PER_ELEMENT;
            default -> container.getClass().isArray() ? Array.getLength(container) : 0;
        };
    }

    private static Site getSite(String siteName) {
        return SITES.computeIfAbsent(siteName, _ -> new Site());
    }

    private static void addCount(String siteName, int elementCount) {
        if (taskDepth > 0 && stepNumber != exemptStepNumber) {
            Site site = getSite(siteName);
            site.elementCount = elementCount + (site.stepNumber == stepNumber ? site.elementCount : 0);
            site.stepNumber = stepNumber;
            totalElementCount += elementCount;
            checkCount(site, site.elementCount);
        }
    }

    private static void checkCount(Site site, long elementCount) {
        site.maxElementCount = Math.max(site.maxElementCount, elementCount);
        if (elementCount > MAX_ELEMENT_COUNT && site.firstViolation == null) {
            site.firstViolation = "during " + phaseName + " at "
                    + StackWalker.getInstance()
                            .walk(frames -> frames.filter(
                                            frame -> StepInstrumentation.isProductClass(frame.getClassName()))
                                    .limit(REPORTED_FRAME_COUNT)
                                    .map(frame -> frame.getFileName().replace("java", frame.getMethodName()) + ":"
                                            + frame.getLineNumber())
                                    .collect(Collectors.joining(" < ")));
        }
    }
}
