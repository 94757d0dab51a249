package io.domicile.cli.local;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sun.management.OperatingSystemMXBean;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.deploy.ClassArchive;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The resources of a local cluster. They are recorded at creation, so that a node restarted by a process on other
 * CPUs, such as the load generator, gets the same ones.
 *
 * @param cpuList the CPU set, in the list format of taskset
 * @param cpuCount the size of that set, or the cgroup's CPU quota if that is lower
 * @param memoryMib the machine's memory, or the cgroup's limit if that is lower
 * @param javaOptions additional JVM options of the nodes, separated by spaces
 * @param sharedCpuList the part of {@code cpuList} that no thread is pinned to; null for all
 */
record LocalSettings(
        int formatVersion,
        LocalOptions options,
        String cpuList,
        int cpuCount,
        long memoryMib,
        String javaOptions,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sharedCpuList) {
    static final String JAVA_OPTIONS_VARIABLE = "DOMICILE_NODE_JAVA_OPTIONS";

    /** The command, with arguments separated by spaces, with which the fault harness replaces {@code setsid}. */
    private static final String WRAPPER_PROPERTY = "domicile.local.wrapper";

    private static final int FORMAT_VERSION = 1;
    private static final String CPU_LIST_PREFIX = "Cpus_allowed_list:";

    // Half of the memory stays free for the page cache, the load generator and other clusters.
    private static final int HEAP_PERCENT = 35;
    private static final int STORE_PERCENT = 15;
    private static final long INITIAL_HEAP_MIB = 32;
    private static final long MIN_HEAP_MIB = 384;
    private static final long MAX_HEAP_MIB = 16_384;
    private static final long MIN_STORE_MIB = 64;

    /** Named, not referenced, because the main class depends on this package. */
    private static final String MAIN_CLASS = "io.domicile.cli.Main";

    LocalSettings {
        CommandException.requireArgument(
                formatVersion == FORMAT_VERSION,
                "format_version must be %d, not %d".formatted(FORMAT_VERSION, formatVersion));
    }

    /** Returns the resources that this process may use. */
    static LocalSettings detect(LocalOptions options) throws IOException {
        String cpuList = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(CPU_LIST_PREFIX))
                .map(line -> line.substring(CPU_LIST_PREFIX.length()).strip())
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/self/status lacks " + CPU_LIST_PREFIX));
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new LocalSettings(
                FORMAT_VERSION,
                options,
                cpuList,
                Runtime.getRuntime().availableProcessors(),
                memoryBytes >> 20,
                System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""),
                null);
    }

    CpuLayout createCpuLayout(int shardCount) {
        return new CpuLayout(parseCpuList(cpuList).stream().boxed().toList(), options.getNodeCount(), shardCount);
    }

    LocalSettings withSharedCpus(CpuLayout layout) {
        return new LocalSettings(
                formatVersion, options, cpuList, cpuCount, memoryMib, javaOptions, layout.formatSharedCpus());
    }

    /** Returns the size of the union of both CPU sets. A shared CPU quota counts once. */
    int countCoresWith(LocalSettings other) {
        BitSet sharedCpus = parseCpuList(cpuList);
        sharedCpus.and(parseCpuList(other.cpuList));
        return cpuCount + other.cpuCount - Math.min(sharedCpus.cardinality(), Math.min(cpuCount, other.cpuCount));
    }

    int getStoreMemoryMib() {
        return (int) Math.max(MIN_STORE_MIB, memoryMib * STORE_PERCENT / 100 / options.getNodeCount());
    }

    /** Returns the command line of a node or an agent that runs the same code as this process. */
    List<String> createCommand(String... arguments) {
        int nodeCount = options.getNodeCount();
        List<String> userOptions = Arrays.stream(System.getenv()
                        .getOrDefault(JAVA_OPTIONS_VARIABLE, javaOptions)
                        .split("\\s+", -1))
                .filter(option -> !option.isEmpty())
                .toList();
        // Each wrapper replaces itself with the next, so the pid stays. In its own session, the node outlives the
        // launcher and ignores its terminal.
        List<String> command = new ArrayList<>(
                List.of(System.getProperty(WRAPPER_PROPERTY, "setsid").split(" ", -1)));
        command.addAll(
                List.of("prlimit", "--core=0", "taskset", "-c", Objects.requireNonNullElse(sharedCpuList, cpuList)));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readJavaOptions("jvm.options"));
        command.addAll(readJavaOptions("collector.options"));
        command.addAll(listHeapOptions(userOptions));
        // Without it, each JVM sizes its compiler and collector threads for the whole CPU set.
        command.add("-XX:ActiveProcessorCount=" + Math.max(2, Math.ceilDiv(cpuCount, nodeCount)));
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        if (arguments[0].equals("server")) {
            command.addAll(ClassArchive.listJavaOptions());
        }
        command.addAll(userOptions);
        command.addAll(List.of("-cp", getAbsoluteClassPath(), MAIN_CLASS));
        command.addAll(List.of(arguments));
        return command;
    }

    /** A node grows its heap in the background, so a small initial one shortens its start. The JVM's default is up to 1/64 of the memory. */
    private List<String> listHeapOptions(List<String> userOptions) {
        String initialOption = "-Xms" + INITIAL_HEAP_MIB + "m";
        if (userOptions.stream().anyMatch(option -> option.startsWith("-Xm"))) {
            // The user's options follow, so they can override it.
            return List.of(initialOption);
        }
        long maxMib = Math.clamp(memoryMib * HEAP_PERCENT / 100 / options.getNodeCount(), MIN_HEAP_MIB, MAX_HEAP_MIB);
        return List.of(initialOption, "-Xmx" + maxMib + "m");
    }

    private static List<String> readJavaOptions(String resourceName) {
        try (InputStream input = requireNonNull(LocalSettings.class.getResourceAsStream(resourceName), resourceName)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BitSet parseCpuList(String cpuList) {
        BitSet cpus = new BitSet();
        for (String range : cpuList.split(",", -1)) {
            String[] bounds = range.split("-", -1);
            cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
        return cpus;
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
