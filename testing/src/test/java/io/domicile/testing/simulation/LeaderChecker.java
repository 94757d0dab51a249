package io.domicile.testing.simulation;

import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Checks that a leader answers no read that arrived after its successor was elected. The history shows such a read only
 * if the successor has already changed the same record, which is rare. An entry proves a leader of its term.
 */
final class LeaderChecker {
    /** A partition as one jurisdiction or one machine knows it. */
    private record Key(int ownerId, int partition) {}

    private final List<IntConsumer> electionListeners = new ArrayList<>();
    private final Map<Key, long[]> termsByJurisdiction = new HashMap<>();
    private final Map<Key, long[]> termsByMachine = new HashMap<>();

    /** {@code listener} gets the jurisdiction of each election that replaces a leader. */
    void addElectionListener(IntConsumer listener) {
        electionListeners.add(listener);
    }

    /** A recovery uses the terms of the lost history again. */
    void forgetTerms(int jurisdiction) {
        termsByJurisdiction.keySet().removeIf(key -> key.ownerId() == jurisdiction);
    }

    void observeLogRecord(Machine machine, LogRecord record, Entry entry) {
        if (record.hasEntry()) {
            long term = entry.getTerm();
            long[] terms = getTerms(termsByJurisdiction, machine.jurisdiction, record.getPartition());
            if (terms[record.getHome()] > 0 && term > terms[record.getHome()]) {
                electionListeners.forEach(listener -> listener.accept(machine.jurisdiction));
            }
            raiseTerm(terms, record, term);
            raiseTerm(getTerms(termsByMachine, machine.id, record.getPartition()), record, term);
        }
    }

    /** Is called when {@code request} arrives, and returns the check of its response. */
    Consumer<Response> createResponseCheck(Topology topology, Machine machine, Request request) {
        if (request.getRelay() || Requests.isWrite(request) || !(request.hasTransaction() || request.hasScan())) {
            return _ -> {};
        }
        int partition = topology.getPartition(Requests.getDigest(request));
        long[] arrivalTerms =
                getTerms(termsByJurisdiction, machine.jurisdiction, partition).clone();
        return response -> {
            int home = response.getHome();
            long term = getTerms(termsByMachine, machine.id, partition)[home];
            Environment.require(
                    !response.getResident() || term >= arrivalTerms[home],
                    Invariant.ONE_LEADER,
                    () -> machine + " answers a read in term " + term + " of partition " + partition + " and home "
                            + home + ", after the election of term " + arrivalTerms[home]);
        };
    }

    private static void raiseTerm(long[] terms, LogRecord record, long term) {
        terms[record.getHome()] = Math.max(terms[record.getHome()], term);
    }

    /** Returns the highest terms by home. */
    private static long[] getTerms(Map<Key, long[]> terms, int ownerId, int partition) {
        return terms.computeIfAbsent(new Key(ownerId, partition), _ -> new long[Topology.REGION_COUNT]);
    }
}
