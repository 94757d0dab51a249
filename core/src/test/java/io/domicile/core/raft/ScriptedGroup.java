package io.domicile.core.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Executes the commands of a script on one group. It starts with voters 1, 2 and 3 in regions 0, 1 and 2, without a
 * leader. Region 0 is the home, and the support time is 400 ms. Only a command advances time, runs timers, syncs a log or
 * delivers a message. After each step there must be at most one lease, and all applied entries must agree.
 *
 * <pre>
 * tick [ID...]                runs the timers; without ids, a command covers all running replicas
 * heartbeat [ID...]           sends one round of heartbeats
 * sync [ID...]                makes the log durable
 * deliver [ID...]             delivers the messages for ID as one batch; deliver-next: only the oldest
 * drop [ID...]                drops the messages for ID
 * stabilize [ID...]           repeats deliver and sync until nothing is left
 * advance MILLIS [ID...]      advances time; the monotonic clock of each ID stops, as on a suspended machine
 * rewind-wall-clock ID MILLIS sets the wall clock back
 * run MILLIS                  repeats advance, tick, heartbeat and stabilize in steps of 10 ms
 * measure ID NEAR MILLIS FAR MILLIS  a leader exchanges heartbeats until it knows these two round trips
 * propose ID PAYLOAD...       appends entries at a leader
 * step-down ID...             makes a leader a follower
 * finish-reconciliation ID    proposes the end of a reconciliation
 * compact ID...               drops the applied entries from the log
 * apply-backlog ID...         commits one slice of the backlog
 * set-backlog-deferred ID 0|1 sets whether a follower asks for a pause of its backlog
 * set-slow-sync ID MILLIS     makes ID expect that slow syncs delay each reply by MILLIS
 * make-busy ID...             makes a leader pace the backlog of a lagging follower
 * finish-merge ID...          completes the merge that ID has requested
 * cut ID ID...                cuts the links from the first ID to the others; heal restores all links
 * crash ID...                 stops the process, which loses its unsynced records
 * start ID...                 replays the log; start-untrusted: as after a loss of state
 * start-unverified ID...      replays the log, as at an upgrade that cannot rule out a restore
 * snapshot-disk ID...         notes the synced records; restore-disk goes back to them, or to an empty disk
 * stall-disk ID...            never syncs again
 * fill-disk ID...             refuses contents until free-disk
 * shut-down ID...             begins a graceful shutdown
 * command-recovery ID...      gives the operator's command to accept lost state
 * add-replica ID REGION       lists an empty replica in the directory, and starts it
 * expect ID... NAME=VALUE...  compares the properties of {@link #readProperty}
 * </pre>
 */
final class ScriptedGroup implements ReplicaDirectory {
    private static final int STEP_MILLIS = 10;
    private static final int MAX_STABILIZE_ROUNDS = 100;

    private final TestNetwork network = new TestNetwork();
    private final Map<Integer, TestReplica> replicasById = new TreeMap<>();
    private final Map<Integer, Replica> listedReplicasById = new TreeMap<>();
    private final List<LogEntry> committedEntries = new ArrayList<>();

    ScriptedGroup() {
        Membership.Builder membership = Membership.newBuilder().setVersion(1);
        for (int id = 1; id <= Topology.REGION_COUNT; id++) {
            addReplica(id, id - 1);
            membership.addVoters(
                    Voter.newBuilder().setReplicaId(id).setNodeId(id).setRegion(id - 1));
        }
        for (TestReplica replica : replicasById.values()) {
            replica.getGroup()
                    .bootstrap(LogBase.newBuilder().setMembership(membership).build());
            replica.syncLog();
        }
    }

    TestReplica getReplica(int id) {
        return requireNonNull(replicasById.get(id), "replica " + id + " does not exist");
    }

    /** Executes one line of a script, and returns the trace of what it caused. */
    List<String> executeCommand(String line) {
        List<String> words = List.of(line.split(" +"));
        List<Integer> numbers = words.stream()
                .filter(word -> word.matches("\\d+"))
                .map(Integer::valueOf)
                .toList();
        switch (words.getFirst()) {
            case "stabilize" -> stabilizeReplicas(selectReplicas(numbers));
            case "advance" -> advanceClocks(numbers.getFirst(), numbers.subList(1, numbers.size()));
            case "rewind-wall-clock" -> getReplica(numbers.get(0)).rewindWallClock(numbers.get(1));
            case "run" -> runSteps(numbers.getFirst() / STEP_MILLIS);
            case "measure" -> measureRoundTrips(numbers);
            case "propose" -> words.subList(2, words.size()).forEach(getReplica(numbers.getFirst())::proposePayload);
            case "cut" -> numbers.stream().skip(1).forEach(id -> network.cutLink(numbers.getFirst(), id));

            case "set-backlog-deferred" -> getReplica(numbers.get(0)).setDefersBacklog(numbers.get(1) != 0);
            case "set-slow-sync" -> getReplica(numbers.get(0)).setSlowSyncMillis(numbers.get(1));
            case "heal" -> network.restoreLinks();
            case "start" -> numbers.forEach(id -> startReplica(id, false));
            case "start-untrusted" -> numbers.forEach(id -> startReplica(id, true));
            case "start-unverified" ->
                numbers.forEach(id -> {
                    startReplica(id, false);
                    getReplica(id).getGroup().markUnverified();
                });
            case "relist-node" -> relistNode(numbers.get(0), numbers.get(1));
            case "add-replica" -> addReplica(numbers.get(0), numbers.get(1));
            case "expect" ->
                selectReplicas(numbers)
                        .forEach(replica -> assertProperties(replica, words.subList(1 + numbers.size(), words.size())));
            default -> selectReplicas(numbers).forEach(replica -> executeOnReplica(words.getFirst(), replica));
        }
        assertSafety();
        return network.takeTraceLines();
    }

    @Override
    public List<Replica> getListed() {
        return List.copyOf(listedReplicasById.values());
    }

    /** Restarts the group with its three first replicas, once one of them has a command. */
    @Override
    public GroupRestart findRestart() {
        if (replicasById.values().stream().noneMatch(TestReplica::isRecoveryCommanded)) {
            return null;
        }
        Membership.Builder membership = Membership.newBuilder().setVersion(MapRanges.getFirstVersion(1));
        getListed()
                .subList(0, Topology.REGION_COUNT)
                .forEach(replica -> membership
                        .addVotersBuilder()
                        .setReplicaId(replica.id())
                        .setNodeId(replica.nodeId())
                        .setRegion(replica.region()));
        return new GroupRestart(membership.build(), getListed(), List.of());
    }

    @Override
    public boolean hasLeft(int replicaId) {
        return !listedReplicasById.containsKey(replicaId);
    }

    @Override
    public String getRegionName(int region) {
        return "region-" + region;
    }

    private void executeOnReplica(String command, TestReplica replica) {
        switch (command) {
            case "tick" -> replica.runTimers();
            case "heartbeat" -> replica.sendHeartbeats();
            case "sync" -> replica.syncLog();
            case "deliver" -> replica.receiveMessages(Integer.MAX_VALUE);
            case "deliver-next" -> replica.receiveMessages(1);
            case "drop" ->
                network.dropMessages(
                        message -> message.toId() == replica.getAddress().id());
            case "step-down" -> replica.getGroup().stepDown();
            case "finish-reconciliation" -> replica.getGroup().getLeader().finishReconciliation();
            case "compact" -> replica.getGroup().getCompactor().compactLog(0);
            case "finish-merge" -> replica.finishMerge();
            case "crash" -> replica.crashProcess();
            case "snapshot-disk" -> replica.getStorage().takeSnapshot();
            case "restore-disk" -> replica.getStorage().restoreSnapshot();
            case "stall-disk" -> replica.getStorage().stallSyncs();
            case "fill-disk" -> replica.setDiskFull(true);
            case "free-disk" -> replica.setDiskFull(false);
            case "apply-backlog" -> replica.getGroup().runBacklogSlice();
            case "make-busy" -> replica.makeBusy();
            case "shut-down" -> replica.beginShutdown();
            case "command-recovery" -> replica.commandRecovery();
            default -> throw new IllegalArgumentException("unknown command " + command);
        }
    }

    /** Entries are written {@code term:payload}, and a joint membership as {@code voters+incoming}. */
    private static Object readProperty(TestReplica replica, String name) {
        RaftGroup group = replica.getGroup();
        PersistentState state = group.getState();
        RaftLog log = state.getLog();
        Membership membership = state.getMembership();
        return switch (name) {
            case "leading" -> group.getLeader() != null;
            case "serving" -> group.getLeader() != null && group.getLeader().isServing();
            case "lease" -> replica.hasLease();
            case "follows" ->
                group.getRemoteLeader() == null
                        ? "none"
                        : group.getRemoteLeader().id();
            case "sync-delay" -> replica.getStorage().getSyncDelayMillis();
            case "term" -> state.getTerm();
            case "vote" -> state.getVotedReplicaId() == PersistentState.NO_VOTE ? "none" : state.getVotedReplicaId();
            case "recovering" -> group.isRecovering();
            case "reconciling" -> group.isReconciling();
            case "commit" -> group.getCommitIndex();
            case "base" -> log.getBaseIndex();
            case "log" ->
                joinValues(LongStream.rangeClosed(log.getBaseIndex() + 1, log.getLastIndex())
                        .mapToObj(index -> TestEntry.readEntry(log, index)));
            case "applied" -> joinValues(replica.getAppliedEntries().stream());
            case "voters" ->
                joinValues(membership.getVotersList().stream().map(Voter::getReplicaId))
                        + (membership.hasIncoming()
                                ? "+" + membership.getIncoming().getReplicaId()
                                : "");
            default -> throw new IllegalArgumentException("unknown property " + name);
        };
    }

    private static String joinValues(Stream<?> values) {
        return values.map(String::valueOf).collect(Collectors.joining(","));
    }

    private static void assertProperties(TestReplica replica, List<String> expectedProperties) {
        List<String> actualProperties = expectedProperties.stream()
                .map(property -> property.substring(0, property.indexOf('=')))
                .map(name -> name + "=" + readProperty(replica, name))
                .toList();
        assertThat(actualProperties)
                .as("replica %d", replica.getAddress().id())
                .isNotEmpty()
                .isEqualTo(expectedProperties);
    }

    private List<TestReplica> selectReplicas(List<Integer> ids) {
        return ids.isEmpty()
                ? listRunningReplicas()
                : ids.stream().map(this::getReplica).toList();
    }

    private List<TestReplica> listRunningReplicas() {
        return replicasById.values().stream().filter(TestReplica::isRunning).toList();
    }

    /** Lists the node of replica {@code id} under {@code newId}. The node keeps running replica {@code id}. */
    private void relistNode(int id, int newId) {
        Replica replica = listedReplicasById.remove(id);
        listedReplicasById.put(newId, new Replica(newId, replica.nodeId(), replica.region()));
        replicasById.keySet().forEach(otherId -> network.cutLink(otherId, newId));
    }

    private void addReplica(int id, int region) {
        listedReplicasById.put(id, new Replica(id, id, region));
        replicasById.put(id, new TestReplica(new Replica(id, id, region), this, network, replicasById));
        startReplica(id, false);
    }

    private void startReplica(int id, boolean untrusted) {
        listRunningReplicas().forEach(other -> other.getGroup().resetSession(id));
        getReplica(id).startProcess(untrusted);
    }

    private void advanceClocks(long durationMillis, List<Integer> suspendedIds) {
        replicasById.forEach((id, replica) -> replica.advanceClocks(durationMillis, suspendedIds.contains(id)));
    }

    private void runSteps(int stepCount) {
        List<TestReplica> replicas = listRunningReplicas();
        for (int step = 0; step < stepCount; step++) {
            advanceClocks(STEP_MILLIS, List.of());
            replicas.forEach(TestReplica::runTimers);
            replicas.forEach(TestReplica::sendHeartbeats);
            stabilizeReplicas(replicas);
        }
    }

    private void measureRoundTrips(List<Integer> arguments) {
        TestReplica leader = getReplica(arguments.getFirst());
        for (int round = 0; round <= 2 * RoundTripEstimator.WINDOW_SAMPLE_COUNT; round++) {
            leader.sendHeartbeats();
            advanceClocks(arguments.get(2), List.of());
            stabilizeReplicas(List.of(leader, getReplica(arguments.get(1))));
            advanceClocks(arguments.get(4) - arguments.get(2), List.of());
            stabilizeReplicas(List.of(leader, getReplica(arguments.get(3))));
        }
    }

    private void stabilizeReplicas(List<TestReplica> replicas) {
        boolean progressed = true;
        for (int round = 0; progressed; round++) {
            assertThat(round).as("rounds of messages without a timer").isLessThan(MAX_STABILIZE_ROUNDS);
            progressed = false;
            for (TestReplica replica : replicas) {
                progressed |= replica.receiveMessages(Integer.MAX_VALUE);
                progressed |= replica.syncLog();
                assertSafety();
            }
        }
    }

    private void assertSafety() {
        assertThat(replicasById.keySet().stream().filter(id -> getReplica(id).hasLease()))
                .as("replicas with a lease")
                .hasSizeLessThan(2);
        replicasById.forEach((id, replica) -> {
            List<LogEntry> applied = replica.getAppliedEntries();
            applied.stream().skip(committedEntries.size()).forEach(committedEntries::add);
            assertThat(applied)
                    .as("entries that replica %d applied", id)
                    .isEqualTo(committedEntries.subList(0, applied.size()));
        });
    }
}
