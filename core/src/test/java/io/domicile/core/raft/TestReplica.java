package io.domicile.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One replica and its host. Its node id is its replica id, every disk is a holder, and no deadline has jitter. */
final class TestReplica
        implements Clock, Transport, StateMachine, LocalNode, DiskCapacity, HolderAdmission, RaftListener {
    /** Each append carries one entry, so that a script can deliver entries singly. */
    private static final RaftSettings SETTINGS = new RaftSettings(400, TestEntry.SIZE_BYTES, 0, 1, 12);

    private final Replica address;
    private final ReplicaDirectory directory;
    private final TestNetwork network;
    private final Map<Integer, TestReplica> replicasById;
    private final TestStorage storage = new TestStorage();
    private final List<LogEntry> appliedEntries = new ArrayList<>();

    /** The part of {@link #appliedEntries} that survives a crash. Only a merge saves it. */
    private int savedEntryCount;

    private RaftGroup group;
    private LocalClock clock;
    private Replica mergeSource;
    private long monotonicMillis;
    private long wallMillis;

    private long session;
    private long heartbeatRound;
    private boolean running;
    private boolean shuttingDown;
    private boolean recoveryCommanded;
    private boolean diskFull;
    private long slowSyncMillis;
    private boolean busy;
    private boolean defersBacklog;
    private boolean flushRequested;

    TestReplica(
            Replica address, ReplicaDirectory directory, TestNetwork network, Map<Integer, TestReplica> replicasById) {
        this.address = address;
        this.directory = directory;
        this.network = network;
        this.replicasById = replicasById;
    }

    Replica getAddress() {
        return address;
    }

    RaftGroup getGroup() {
        return group;
    }

    TestStorage getStorage() {
        return storage;
    }

    List<LogEntry> getAppliedEntries() {
        return appliedEntries;
    }

    boolean isRunning() {
        return running;
    }

    boolean hasLease() {
        return running && group.getLeader() != null && group.getLeader().hasLease();
    }

    void startProcess(boolean untrusted) {

        session++;
        running = true;
        clock = new LocalClock(this, () -> 0);
        group = new RaftGroup(
                new GroupIdentity(0, 0, address, true),
                SETTINGS,
                clock,
                storage,
                this,
                directory,
                this,
                this,
                this,
                this,
                this);
        storage.replayRecords(group.getReplayer());
        group.start(untrusted, false);
    }

    void crashProcess() {
        running = false;
        session++;

        mergeSource = null;
        storage.dropUnsyncedRecords();
        appliedEntries.subList(savedEntryCount, appliedEntries.size()).clear();
        network.dropMessages(message -> message.fromId() == address.id() || message.toId() == address.id());
    }

    void advanceClocks(long durationMillis, boolean suspended) {
        wallMillis += durationMillis;
        monotonicMillis += suspended ? 0 : durationMillis;
    }

    void rewindWallClock(long durationMillis) {
        wallMillis -= durationMillis;
    }

    void beginShutdown() {
        shuttingDown = true;
    }

    void commandRecovery() {
        recoveryCommanded = true;
    }

    void setSlowSyncMillis(long millis) {
        slowSyncMillis = millis;
    }

    void setDiskFull(boolean full) {
        diskFull = full;
    }

    void setDefersBacklog(boolean defers) {
        defersBacklog = defers;
    }

    @Override
    public boolean defersBacklog() {
        return defersBacklog;
    }

    @Override
    public int getLaggingGroupCount() {
        return 1;
    }

    void makeBusy() {
        busy = true;
    }

    @Override
    public boolean isBusy() {
        return busy;
    }

    void runTimers() {
        group.tick();
        for (boolean hasSent = true; hasSent; ) {
            hasSent = !group.hasBacklog() && group.runBacklogSlice();
        }
        if (group.getLeader() != null) {
            group.getLeader().reconfigure();
        }
        flushIfRequested();
    }

    /** Returns whether the sync released any action. */
    boolean syncLog() {
        boolean released = storage.syncRecords();
        flushIfRequested();
        return released;
    }

    /** Processes up to {@code maxCount} messages as one batch, and returns whether there was any. */
    boolean receiveMessages(int maxCount) {
        List<TestNetwork.Message> messages = network.takeMessages(address.id(), maxCount);
        messages.forEach(message -> message.delivery().accept(this));
        flushIfRequested();
        return !messages.isEmpty();
    }

    void proposePayload(String payload) {
        Leader leader = group.getLeader();
        assertThat(leader != null && leader.isServing())
                .as("replica %d is a serving leader", address.id())
                .isTrue();
        leader.propose(new TestEntry(leader.getTerm(), payload, null));
        flushIfRequested();
    }

    void sendHeartbeats() {
        heartbeatRound++;
        for (Replica to : group.listRemoteReplicas()) {
            Heartbeat.Builder builder = Heartbeat.newBuilder()
                    .setRound(heartbeatRound)
                    .setSentAtMillis(clock.getNowMillis())
                    .setSentAtWallMillis(wallMillis);
            if (group.getLeader() != null) {
                builder.addAllClaims(group.getLeader().prepareClaims(to.nodeId()));
            }
            Heartbeat heartbeat = builder.build();
            transmitMessage(
                    to,
                    TraceFormat.formatHeartbeat(heartbeat),
                    receiver -> receiver.answerHeartbeat(address, heartbeat));
        }
    }

    /** Copies the state of the replica that {@link #requestMerge} named. */
    void finishMerge() {
        assertThat(mergeSource)
                .as("the merge source of replica %d", address.id())
                .isNotNull();
        TestReplica source = replicasById.get(mergeSource.id());
        appliedEntries.addAll(source.appliedEntries.subList(appliedEntries.size(), source.appliedEntries.size()));
        savedEntryCount = appliedEntries.size();
        mergeSource = null;
        group.observeTerm(source.group.getTerm());
        group.raiseBase(source.group.describeApplied());
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    @Override
    public void send(Replica to, PeerMessage.Builder message) {
        sendMessage(to, message.build(), List.of());
    }

    @Override
    public void sendWhenDurable(Replica to, PeerMessage.Builder message) {
        storage.runWhenDurable(
                expectedSession -> {
                    if (getSession(to) == expectedSession) {
                        send(to, message);
                    }
                },
                getSession(to));
    }

    @Override
    public void sendAppend(Replica to, Append.Builder header, EntryReader log, long throughIndex, int maxDelayMillis) {
        List<LogEntry> entries = LongStream.rangeClosed(header.getPreviousIndex() + 1, throughIndex)
                .mapToObj(index -> (LogEntry) TestEntry.readEntry(log, index))
                .toList();
        sendMessage(to, PeerMessage.newBuilder().setAppend(header).build(), entries);
    }

    @Override
    public void acknowledgeWhenDurable(Replica to, AppendReply.Builder reply) {
        sendWhenDurable(to, PeerMessage.newBuilder().setAppendReply(reply));
    }

    @Override
    public long getSession(Replica replica) {
        return replicasById.get(replica.id()).session;
    }

    @Override
    public boolean isReachable(Replica replica) {
        return replicasById.containsKey(replica.id())
                && replicasById.get(replica.id()).running
                && network.isConnected(address.id(), replica.id());
    }

    @Override
    public boolean hasStalledWrites(Replica replica) {
        return isReachable(replica) && replicasById.get(replica.id()).storage.isStalled();
    }

    @Override
    public boolean isHealthy(Replica replica) {
        return isReachable(replica) && replicasById.get(replica.id()).isHealthy();
    }

    @Override
    public boolean isHealthy() {
        return !shuttingDown && !diskFull && !storage.isStalled();
    }

    @Override
    public long getBacklogMillis(Replica replica) {
        return 0;
    }

    @Override
    public boolean mustPauseCatchUp(Replica replica, Membership membership) {
        return false;
    }

    @Override
    public long getSlowSyncMillis(Replica replica) {
        return slowSyncMillis;
    }

    @Override
    public void applyCommitted() {
        while (getAppliedIndex() < group.getCommitIndex()) {
            appliedEntries.add(TestEntry.readEntry(group, getAppliedIndex() + 1));
        }
        traceEvent("commits index " + group.getCommitIndex());
    }

    @Override
    public long getMaxBatchBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getAppliedIndex() {
        return appliedEntries.size();
    }

    @Override
    public void notifyTruncation(long index) {}

    @Override
    public long findDiscardedIndex(long firstIndex) {
        return Long.MAX_VALUE;
    }

    @Override
    public LogEntry filterEntry(LogEntry entry) {
        return null;
    }

    @Override
    public void requestMerge(Replica leader) {
        mergeSource = leader;
        traceEvent("requests a merge from " + leader.id());
    }

    @Override
    public boolean isMerging() {
        return mergeSource != null;
    }

    @Override
    public boolean isMergeRunning() {
        return isMerging();
    }

    @Override
    public boolean isShuttingDown() {
        return shuttingDown;
    }

    @Override
    public boolean isRecoveryCommanded() {
        return recoveryCommanded;
    }

    @Override
    public boolean acceptsContents(Membership membership, Replica leader) {
        return !diskFull;
    }

    @Override
    public boolean mayUseLogReserve(Membership membership, Replica leader) {
        return true;
    }

    @Override
    public boolean hasLogCapacityFor(LogEntry entry) {
        return true;
    }

    @Override
    public boolean hasLogCapacity() {
        return true;
    }

    @Override
    public boolean blocksCommit(Membership membership) {
        return false;
    }

    @Override
    public boolean isHolder(Replica replica) {
        return true;
    }

    @Override
    public boolean isLocalHolder() {
        return true;
    }

    @Override
    public void confirmHolder(Replica replica) {}

    @Override
    public void notifyElection() {
        traceEvent("leads term " + group.getTerm());
    }

    @Override
    public void notifyLeadershipChange() {}

    @Override
    public void notifyStepDown() {
        traceEvent("steps down");
    }

    @Override
    public Renewals getRenewals(Replica replica) {
        throw new AssertionError("the replica is never suspended");
    }

    @Override
    public void requestTicks() {}

    @Override
    public void requestFlush() {
        flushRequested = true;
    }

    @Override
    public void requestBacklogSlices() {}

    @Override
    public long countShardHeldBytes() {
        return 0;
    }

    @Override
    public void detachHeldEntries(long redundantIndex) {
        throw new AssertionError("the replica holds no entries");
    }

    @Override
    public long getDetachedBytes() {
        return 0;
    }

    @Override
    public boolean hasDetachedEntries() {
        return false;
    }

    @Override
    public boolean isBlockedByDiskSpace() {
        return false;
    }

    @Override
    public boolean lacksContents(long committedIndex) {
        return false;
    }

    @Override
    public boolean hasBacklogCapacity() {
        return true;
    }

    @Override
    public void countEvent(RaftEvent event) {
        if (event != RaftEvent.VOTE_MESSAGE_SENT) {
            traceEvent("counts " + event);
        }
    }

    private void flushIfRequested() {
        if (flushRequested) {
            flushRequested = false;
            group.flush();
        }
    }

    private void dispatchMessage(Replica from, PeerMessage message, List<LogEntry> entries) {
        switch (message.getBodyCase()) {
            case APPEND -> group.receiveAppend(from, message.getAppend(), entries.iterator());
            case APPEND_REPLY -> group.receiveAppendReply(from, message.getAppendReply());
            default -> group.receiveMessage(from, message);
        }
    }

    private void answerHeartbeat(Replica from, Heartbeat heartbeat) {
        HeartbeatReply.Builder builder = HeartbeatReply.newBuilder()
                .setRound(heartbeat.getRound())
                .setSentAtMillis(heartbeat.getSentAtMillis())
                .setSentAtWallMillis(heartbeat.getSentAtWallMillis());
        for (Claim claim : heartbeat.getClaimsList()) {
            group.receiveClaim(from, claim, heartbeat.getRound());
            builder.addClaims(group.answerClaim(from, claim));
        }
        group.checkWithdrawal(from.nodeId(), heartbeat.getRound());
        HeartbeatReply reply =
                builder.setReceivesBacklog(group.isReceivingBacklog()).build();
        transmitMessage(
                from,
                TraceFormat.formatHeartbeatReply(reply),
                receiver -> reply.getClaimsList().forEach(claim -> receiver.group.receiveClaimReply(claim, reply)));
    }

    private void sendMessage(Replica to, PeerMessage message, List<LogEntry> entries) {
        transmitMessage(
                to,
                TraceFormat.formatMessage(message, entries),
                receiver -> receiver.dispatchMessage(address, message, entries));
    }

    private void transmitMessage(Replica to, String description, Consumer<TestReplica> delivery) {
        traceEvent("-> " + to.id() + " " + description + (isReachable(to) ? "" : " (lost)"));
        if (isReachable(to)) {
            network.addMessage(new TestNetwork.Message(address.id(), to.id(), delivery));
        }
    }

    private void traceEvent(String description) {
        network.addTraceLine(address.id() + " " + description);
    }
}
