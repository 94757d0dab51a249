package io.domicile.core;

import com.google.protobuf.ByteString;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.expiry.ExpirySweeper;
import io.domicile.core.feed.FeedService;
import io.domicile.core.host.Host;
import io.domicile.core.host.Network;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.lease.Heartbeats;
import io.domicile.core.listing.CustomerLister;
import io.domicile.core.listing.ReadIndexes;
import io.domicile.core.merge.CatchUp;
import io.domicile.core.merge.MergeContext;
import io.domicile.core.move.Border;
import io.domicile.core.move.BorderInbox;
import io.domicile.core.move.Locator;
import io.domicile.core.move.LostHolders;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RegionWitnesses;
import io.domicile.core.peer.Session;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.recovery.RecoveryContext;
import io.domicile.core.recovery.RecoveryCoordinator;
import io.domicile.core.replica.BacklogReader;
import io.domicile.core.replica.Bootstrap;
import io.domicile.core.replica.CachePrefill;
import io.domicile.core.replica.Checkpointer;
import io.domicile.core.replica.Departures;
import io.domicile.core.replica.GroupFactory;
import io.domicile.core.replica.HolderRegistry;
import io.domicile.core.replica.IdleDetector;
import io.domicile.core.replica.LogRetention;
import io.domicile.core.replica.MarkerRetention;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.Purger;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.replica.Rewriter;
import io.domicile.core.replica.TickProposer;
import io.domicile.core.request.CommandDispatcher;
import io.domicile.core.request.CommandEvaluators;
import io.domicile.core.request.ExportSessions;
import io.domicile.core.request.HotCustomers;
import io.domicile.core.request.Relay;
import io.domicile.core.request.RequestHandler;
import io.domicile.core.residence.ResidencePublisher;
import io.domicile.core.routing.Router;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.StoreCommits;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.scrub.Scrubber;
import io.domicile.core.state.Customers;
import io.domicile.core.state.WaitList;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.MedianClock;
import io.domicile.core.transaction.LinkReader;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.schedule.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Constructs the parts of one {@link Shard}, and passes each the devices and services that its constructor names. */
final class ShardComponents {
    final LocalShard localShard;
    final LocalClock clock;
    final HybridClock hybridClock;
    final Scheduler scheduler;
    final Counters counters;
    final LoopScheduler loopScheduler;
    final ShardHealth health;
    final WriteAheadLog log;
    final RecordStore store;
    final Durability durability;
    final Incarnations incarnations;
    final StoreCommits storeCommits;
    final Session session;
    final WaitList waitList = new WaitList();
    final Customers customers;
    final Peers peers;
    final Partitions partitions;
    final TickProposer tickProposer;
    final Rewriter rewriter;
    final LogRetention logRetention;
    final BacklogReader backlogReader;
    final MarkerRetention markerRetention;
    final ReplicaLifecycle lifecycle;
    final Border border;
    final Heartbeats heartbeats;
    final Witnesses witnesses;
    final RegionWitnesses regionWitnesses;
    final Bootstrap bootstrap;
    final Departures departures;
    final IdleDetector idleDetector;
    final HolderRegistry holders;
    final RecoveryCoordinator recovery;
    final Checkpointer checkpointer;
    final Purger purger;
    final CatchUp catchUp;
    final Scrubber scrubber;
    final CachePrefill cachePrefill;
    final ExpirySweeper expirySweeper;
    final MoveDriver moveDriver;
    final Locator locator;
    final BorderInbox borderInbox;
    final OperatorCommands operatorCommands;
    final ReadIndexes readIndexes;
    final RequestHandler requests;
    final ResidencePublisher residence;
    final FrameValidator validator;
    final PeerInbox peerInbox;

    private final ShardSettings settings;
    private final SteadyClock steadyClock;

    /** Builds the parts from the lowest layer up. They call {@code callbacks} only after this has returned. */
    ShardComponents(ShardIdentity identity, ShardSettings settings, Host host, ShardCallbacks callbacks) {
        this.settings = settings;
        log = host.log();
        store = host.store();
        scheduler = host.scheduler();
        Network network = host.network();
        RandomGenerator random = host.random();
        Volume volume = host.volume();
        localShard = new LocalShard(identity);
        clock = new LocalClock(host.clock(), random);
        counters = new Counters();
        loopScheduler = new LoopScheduler(clock, counters);
        store.setCacheFillExecutor(loopScheduler.createExecutor(WorkClass.CACHE_FILL));
        durability = new Durability(log, () -> counters.count(Counter.LOG_SYNCS));
        incarnations = new Incarnations(durability);
        storeCommits = new StoreCommits(store, durability);
        health = new ShardHealth(
                log, store, durability, host.reservations(), settings.checkpointBytes(), settings.busyRequestRate());
        BackgroundSigner signer = new BackgroundSigner(host.signer(), host.computeQueue());

        session = new Session(settings, clock, random, log, durability);
        steadyClock = new SteadyClock(clock, random, durability);
        hybridClock =
                new HybridClock(new MedianClock(clock, localShard.getNodeId(), localShard.getRegion()), durability);
        IntSupplier journalRetentionSeconds = () -> localShard.getJurisdiction().feedRetentionSeconds();
        customers = new Customers(
                store,
                steadyClock,
                hybridClock,
                journalRetentionSeconds,
                () -> localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL),
                incarnations::isSearchPending);
        peers = new Peers(localShard, settings, clock, counters, network, log, durability, incarnations, session);
        partitions = new Partitions(localShard, store);

        tickProposer = new TickProposer(clock, hybridClock, health, partitions);
        rewriter = new Rewriter(settings, clock, health, loopScheduler, partitions, customers);
        markerRetention = new MarkerRetention(clock, store, partitions);
        logRetention = new LogRetention(localShard, settings, clock, counters, scheduler, log, store, partitions);
        backlogReader = new BacklogReader(settings, clock, counters, loopScheduler, log);
        heartbeats = createHeartbeats(network, callbacks);
        readIndexes = new ReadIndexes(heartbeats);
        residence = new ResidencePublisher(
                localShard, clock, random, counters, loopScheduler, session, partitions, store, readIndexes);
        checkpointer = createCheckpointer();
        purger = new Purger(clock, counters, loopScheduler, log, store, checkpointer, backlogReader);
        GroupFactory groupFactory = createGroupFactory(callbacks);
        lifecycle = new ReplicaLifecycle(
                localShard,
                clock,
                counters,
                network,
                signer,
                volume,
                partitions,
                peers,
                durability,
                incarnations,
                customers,
                purger,
                callbacks,
                replicas ->
                        new Partition(clock, counters, health, replicas, customers, waitList, groupFactory, callbacks));
        bootstrap = new Bootstrap(
                localShard,
                session,
                partitions,
                this::isConfirmedAsNew,
                this::listReplacedJurisdictions,
                callbacks::requestFoundingConfirmation);
        departures = new Departures(localShard, clock, partitions, lifecycle);
        holders = new HolderRegistry(localShard, clock, counters, partitions, peers, lifecycle);
        idleDetector =
                new IdleDetector(localShard, counters, health, peers, partitions, heartbeats, holders, logRetention);

        catchUp = createCatchUp(host, random);
        cachePrefill = new CachePrefill(localShard, loopScheduler, customers, heartbeats);
        scrubber = new Scrubber(
                localShard, settings, clock, random, counters, health, loopScheduler, partitions, customers);
        Router router =
                new Router(settings, clock, counters, partitions, customers, waitList, heartbeats, loopScheduler);
        expirySweeper = new ExpirySweeper(
                clock, hybridClock.getMedianClock(), counters, health, loopScheduler, customers, router);
        border = new Border(localShard, counters, network, incarnations);
        regionWitnesses = new RegionWitnesses(localShard, session, peers, this::hasEmptyGroup);
        witnesses = new Witnesses(
                localShard,
                clock,
                log,
                durability,
                incarnations,
                session,
                peers,
                border::sendToNode,
                this::hasReplicatedState,
                () -> !partitions.getGroups().stream().allMatch(RaftGroup::isRecovering),
                bootstrap::isDiskReplaced,
                callbacks::distrustDisk);
        moveDriver = createMoveDriver(network, volume, signer, router);
        locator = new Locator(localShard, settings, clock, random, border, new LinkReader(store, incarnations));
        recovery = createRecoveryCoordinator(random);
        borderInbox = new BorderInbox(
                localShard,
                settings,
                clock,
                counters,
                health,
                loopScheduler,
                incarnations,
                router,
                border,
                moveDriver,
                locator,
                new LostHolders(localShard, incarnations),
                recovery::receiveBorderMessage);
        operatorCommands = createOperatorCommands(host);
        requests = createRequestHandler(router, random);
        validator = new FrameValidator(partitions, borderInbox);
        peerInbox = createPeerInbox();
    }

    void replayLog(Consumer<ByteString> observer) {
        long[] recordCount = {0};
        log.replay(record -> {
            recordCount[0]++;
            LogReplay.replay(lifecycle, session, peers, incarnations, steadyClock, hybridClock, storeCommits, record);
            observer.accept(record);
        });
        storeCommits.finishReplay(log.getLastPosition() - recordCount[0] + 1);
        lifecycle.finishReplay();
    }

    private Heartbeats createHeartbeats(Network network, ShardCallbacks callbacks) {
        return new Heartbeats(
                localShard,
                settings,
                clock,
                counters,
                health,
                network,
                incarnations,
                session,
                peers,
                partitions,
                callbacks);
    }

    private GroupFactory createGroupFactory(ShardCallbacks callbacks) {
        return new GroupFactory(
                localShard,
                settings,
                clock,
                counters,
                health,
                durability,
                backlogReader,
                partitions,
                callbacks,
                loopScheduler);
    }

    private Checkpointer createCheckpointer() {
        return new Checkpointer(
                settings,
                clock,
                steadyClock,
                hybridClock,
                scheduler,
                loopScheduler,
                counters,
                log,
                store,
                storeCommits,
                partitions,
                logRetention,
                health,
                () -> {
                    peers.persistDisks();
                    incarnations.persist();
                    steadyClock.persistRanges();
                });
    }

    private CatchUp createCatchUp(Host host, RandomGenerator random) {
        return new CatchUp(
                new MergeContext(localShard, settings, clock, random, counters, health, loopScheduler, customers),
                host.computeQueue(),
                host.scheduler(),
                incarnations,
                partitions,
                checkpointer);
    }

    private MoveDriver createMoveDriver(Network network, Volume volume, BackgroundSigner signer, Router router) {
        return new MoveDriver(
                localShard,
                settings,
                clock,
                counters,
                loopScheduler,
                network,
                incarnations,
                signer,
                volume,
                partitions,
                customers,
                router,
                border,
                peers,
                purger,
                lifecycle);
    }

    private RecoveryCoordinator createRecoveryCoordinator(RandomGenerator random) {
        RecoveryContext context = new RecoveryContext(
                localShard,
                settings,
                clock,
                hybridClock,
                random,
                counters,
                health,
                incarnations,
                partitions,
                customers,
                catchUp,
                border);
        return new RecoveryCoordinator(context, loopScheduler, session, lifecycle, witnesses, residence::revokeLeases);
    }

    private RequestHandler createRequestHandler(Router router, RandomGenerator random) {
        ResponseWriter responses = new ResponseWriter(incarnations);
        CommandEvaluators evaluators = new CommandEvaluators(
                localShard,
                settings,
                clock,
                steadyClock,
                counters,
                health,
                store,
                incarnations,
                moveDriver,
                locator,
                new ExportSessions(
                        localShard.getJurisdiction().name(), settings, clock, random, incarnations, customers),
                responses);
        Relay relay = new Relay(settings, clock, counters);
        return new RequestHandler(
                localShard,
                counters,
                session,
                partitions,
                customers,
                router,
                new CommandDispatcher(
                        localShard, settings, clock, counters, store, incarnations, evaluators, responses),
                responses,
                relay,
                new HotCustomers(settings, clock, health, loopScheduler),
                residence,
                new CustomerLister(
                        localShard, clock, loopScheduler, incarnations, session, partitions, customers, readIndexes),
                new FeedService(
                        localShard,
                        settings,
                        clock,
                        counters,
                        loopScheduler,
                        incarnations,
                        session,
                        partitions,
                        customers,
                        tickProposer),
                operatorCommands::execute);
    }

    private OperatorCommands createOperatorCommands(Host host) {
        return new OperatorCommands(
                localShard,
                counters,
                loopScheduler,
                host.computeQueue(),
                health,
                store,
                partitions,
                customers,
                holders,
                lifecycle,
                recovery,
                moveDriver,
                bootstrap);
    }

    private PeerInbox createPeerInbox() {
        return new PeerInbox(
                store,
                session,
                peers,
                partitions,
                new PeerFrameReader(validator),
                heartbeats,
                bootstrap,
                departures,
                holders,
                catchUp,
                scrubber,
                moveDriver,
                requests,
                readIndexes,
                borderInbox);
    }

    private boolean hasReplicatedState() {
        return recovery.hasData() || !partitions.getGroups().stream().allMatch(RaftGroup::isEmpty);
    }

    /** A store with customers beside an empty log is evidence of lost state too. */
    private boolean isConfirmedAsNew() {
        return witnesses.isConfirmedAsNew()
                && regionWitnesses.hasAllAnswers()
                && !(store.getCustomerCount() > 0
                        && partitions.getGroups().stream().allMatch(RaftGroup::isEmpty));
    }

    private boolean hasEmptyGroup() {
        return partitions.getActiveGroups().stream().anyMatch(RaftGroup::isEmpty);
    }

    private List<String> listReplacedJurisdictions() {
        return witnesses.listReplacedJurisdictions();
    }
}
