package io.domicile.testing.harness;

import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalStatus;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/** Searches the raw files of nodes for markers that may not be there. Thread-safe. */
final class FileChecker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final String AGENT_DATA_DIRECTORY = "data";

    /** A marker in a data directory whose jurisdiction was not allowed at any time during the search. */
    private record ForbiddenCopy(Path file, Marker marker) {}

    private final List<LocalStatus.Node> nodes = new ArrayList<>();
    private final List<LocalStatus.Backup> agents = new CopyOnWriteArrayList<>();
    private final AllowedSets allowedSets;
    private final RunLog log;

    /** Fair, and held for each search, so that searches use one core at most. It guards the nodes and two maps. */
    private final Lock lock = new ReentrantLock(true);

    private final Map<String, Long> searchNanosByJurisdiction = new HashMap<>();
    private final Map<String, Set<Integer>> storedCustomersByNode = new HashMap<>();
    private final Map<String, Set<Integer>> restoredCustomersByNode = new ConcurrentHashMap<>();

    FileChecker(AllowedSets allowedSets, RunLog log) {
        this.allowedSets = allowedSets;
        this.log = log;
    }

    /** Includes a node in all later searches, also after its removal. */
    void addNode(LocalStatus.Node node) {
        lock.lock();
        try {
            nodes.add(node);
        } finally {
            lock.unlock();
        }
    }

    /** Includes a backup agent in all later searches. */
    void addAgent(LocalStatus.Backup agent) {
        agents.add(agent);
    }

    /** Checks that the latest search found the customer in each agent of {@code jurisdiction}, and so can find markers there. */
    void checkAgentCopies(int customerIndex, String jurisdiction) {
        lock.lock();
        try {
            for (LocalStatus.Backup agent : agents) {
                if (agent.jurisdiction().equals(jurisdiction)
                        && !storedCustomersByNode
                                .getOrDefault(agent.name(), Set.of())
                                .contains(customerIndex)) {
                    log.reportViolation(
                            Check.BACKUP, "the files of " + agent.name() + " lack customer " + customerIndex);
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** Checks a node that {@code node drain --wait} has reported as empty. */
    void checkDrainedNode(LocalStatus.Node node) throws IOException {
        MarkerScanner.scanDirectory(node.directory())
                .forEach((file, markers) -> log.reportViolation(
                        Check.DRAINED_NODE,
                        file + " holds " + markers.iterator().next()));
    }

    /** Checks all customers in a search that starts after this call. Concurrent callers share one search. */
    void checkJurisdiction(String jurisdiction) {
        long requestNanos = System.nanoTime();
        lock.lock();
        try {
            if (searchNanosByJurisdiction.getOrDefault(jurisdiction, Long.MIN_VALUE) > requestNanos) {
                return;
            }
            long startNanos = System.nanoTime();
            searchNanosByJurisdiction.put(jurisdiction, startNanos);
            for (LocalStatus.Node node : nodes) {
                if (node.jurisdiction().equals(jurisdiction)) {
                    List<ForbiddenCopy> copies = searchNode(node);
                    Set<Integer> restoredCustomers = restoredCustomersByNode.getOrDefault(node.name(), Set.of());
                    copies.stream()
                            .filter(copy ->
                                    !restoredCustomers.contains(copy.marker().customerIndex()))
                            .forEach(this::reportCopy);
                }
            }
            for (LocalStatus.Backup agent : agents) {
                if (agent.jurisdiction().equals(jurisdiction)) {
                    searchFiles(
                                    agent.name(),
                                    jurisdiction,
                                    agent.directory(),
                                    agent.directory().resolve(AGENT_DATA_DIRECTORY))
                            .forEach(this::reportCopy);
                }
            }
            log.incrementCounter("file_searches");
            log.recordMaximum(
                    "max_file_search_millis",
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        } finally {
            lock.unlock();
        }
    }

    /**
     * Exempts what the harness itself is about to put back on a node that is down: those customers of
     * {@code backupDirectory} whose erasure the node may already have attested, for a move or with a whole partition.
     */
    void exemptRestoredCustomers(LocalStatus.Node node, Path backupDirectory) throws IOException {
        Set<Integer> storedCustomers = findCustomers(node.dataDirectory());
        restoredCustomersByNode.put(
                node.name(),
                findCustomers(backupDirectory).stream()
                        .filter(index -> !storedCustomers.contains(index)
                                || !allowedSets.isOnlyAllowedIn(index, node.jurisdiction()))
                        .collect(Collectors.toSet()));
    }

    private static Set<Integer> findCustomers(Path directory) throws IOException {
        return MarkerScanner.scanDirectory(directory).values().stream()
                .flatMap(Set::stream)
                .map(Marker::customerIndex)
                .collect(Collectors.toSet());
    }

    /** Ends the exemption of a recovered node, which must erase the restored customers within {@code timeout}. */
    void endExemption(LocalStatus.Node node, Duration timeout) {
        if (restoredCustomersByNode.containsKey(node.name())) {
            Polling.waitUntil(timeout, POLL_INTERVAL, () -> searchNode(node).isEmpty());
            lock.lock();
            try {
                restoredCustomersByNode.remove(node.name());
            } finally {
                lock.unlock();
            }
            checkJurisdiction(node.jurisdiction());
        }
    }

    /** Checks that the latest searches found the customer in at least two regions of {@code jurisdiction}. */
    void checkDurability(int customerIndex, String jurisdiction) {
        lock.lock();
        try {
            Set<String> regions = nodes.stream()
                    .filter(node -> node.jurisdiction().equals(jurisdiction)
                            && storedCustomersByNode
                                    .getOrDefault(node.name(), Set.of())
                                    .contains(customerIndex))
                    .map(LocalStatus.Node::region)
                    .collect(Collectors.toSet());
            if (regions.size() < 2) {
                log.reportViolation(
                        Check.DURABILITY,
                        "customer %d of %s is only in the files of %s".formatted(customerIndex, jurisdiction, regions));
            }
        } finally {
            lock.unlock();
        }
    }

    private List<ForbiddenCopy> searchNode(LocalStatus.Node node) {
        return searchFiles(node.name(), node.jurisdiction(), node.directory(), node.dataDirectory());
    }

    private List<ForbiddenCopy> searchFiles(String name, String jurisdiction, Path directory, Path dataDirectory) {
        lock.lock();
        try {
            long startNanos = System.nanoTime();
            Map<Path, Set<Marker>> markersByFile = MarkerScanner.scanDirectory(directory);
            long endNanos = System.nanoTime();
            Set<Integer> storedCustomers = new HashSet<>();
            List<ForbiddenCopy> copies = new ArrayList<>();
            markersByFile.forEach((file, markers) -> {
                if (!file.startsWith(dataDirectory)) {
                    log.reportViolation(
                            Check.LOG_CONTENTS,
                            file + " holds " + markers.iterator().next());
                    return;
                }
                for (Marker marker : markers) {
                    storedCustomers.add(marker.customerIndex());
                    if (!allowedSets.isAllowed(marker.customerIndex(), jurisdiction, startNanos, endNanos)) {
                        copies.add(new ForbiddenCopy(file, marker));
                    }
                }
            });
            storedCustomersByNode.put(name, storedCustomers);
            return copies;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            lock.unlock();
        }
    }

    private void reportCopy(ForbiddenCopy copy) {
        log.reportViolation(
                copy.marker().field() == Marker.Field.PURGED_CONTENTS ? Check.PURGE : Check.FILE_RESIDENCY,
                "%s holds %s; allowed: %s"
                        .formatted(
                                copy.file(),
                                copy.marker(),
                                allowedSets.describeGrants(copy.marker().customerIndex(), log)));
    }
}
