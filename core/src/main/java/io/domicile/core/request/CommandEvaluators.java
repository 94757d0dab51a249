package io.domicile.core.request;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.CommandSpec;
import io.domicile.core.command.Evaluation;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.feed.CustomerChangeReader;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.move.Locator;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.LargePartLimiter;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.TimeExchange;
import io.domicile.core.time.LocalClock;
import io.domicile.core.transaction.AuditEvaluator;
import io.domicile.core.transaction.ControlEvaluator;
import io.domicile.core.transaction.PartExecutor;
import io.domicile.protocol.codec.RequestView;
import io.domicile.storage.RecordStore;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Builds the evaluator of each family of commands. */
public final class CommandEvaluators {
    private final TransactionEvaluator operations = new TransactionEvaluator();
    private final Map<CommandSpec.Family, CommandEvaluator> evaluatorsByFamily =
            new EnumMap<>(CommandSpec.Family.class);
    private final ResultStore results;
    private final PlacementCommands placements;
    private final ReadEvaluator reads;
    private final ControlEvaluator controls;
    private final AbsenceEvaluator absences;
    private final LargePartLimiter largeParts;

    public CommandEvaluators(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            SteadyClock steadyClock,
            Counters counters,
            ShardHealth health,
            RecordStore store,
            Incarnations incarnations,
            MoveDriver driver,
            Locator locator,
            ExportSessions exports,
            ResponseWriter responses) {
        results = new ResultStore(localShard, settings, clock, counters, steadyClock, store);
        placements = new PlacementCommands(localShard, clock, counters, incarnations, driver, store);
        reads = new ReadEvaluator(
                localShard,
                store,
                new CustomerChangeReader(localShard, settings, store),
                exports,
                driver,
                responses,
                operations);
        controls = new ControlEvaluator(localShard, counters, store, incarnations);
        absences = new AbsenceEvaluator(localShard, results, placements, locator);
        largeParts = new LargePartLimiter(health);
        WriteLimits limits = new WriteLimits(localShard, settings, health, store, results, responses);
        PartExecutor parts = new PartExecutor(localShard, counters, incarnations);
        RestoreCommand restores = new RestoreCommand(localShard, incarnations, counters, store, placements, results);
        for (CommandSpec.Family family : CommandSpec.Family.values()) {
            CommandEvaluator evaluator = switch (family) {
                case READ -> reads;
                case RECORD_WRITE -> new RecordWriteEvaluator(localShard, counters, store, limits, results, operations);
                case PART -> new PartEvaluator(counters, store, limits, results, operations, parts, largeParts);
                case PLACEMENT ->
                    new PlacementEvaluator(localShard, counters, store, limits, results, placements, restores);
                case KEY_REQUEST -> (_, _, evaluation) -> evaluation.reply(PlacementCommands.requestKey());
                case MOVE_REFERENCE -> new MoveReferenceEvaluator(placements);
                case DUPLICATE -> new DuplicateEvaluator(localShard, placements, reads);
                case CONTROL -> controls;
                case AUDIT -> new AuditEvaluator(store, incarnations, locator);
                case TIME -> CommandEvaluators::shareTime;
            };
            evaluatorsByFamily.put(family, evaluator);
        }
    }

    CommandEvaluator getEvaluator(CommandSpec spec) {
        return Objects.requireNonNull(evaluatorsByFamily.get(spec.getFamily()));
    }

    PlacementCommands getPlacements() {
        return placements;
    }

    ReadEvaluator getReads() {
        return reads;
    }

    ControlEvaluator getControls() {
        return controls;
    }

    AbsenceEvaluator getAbsences() {
        return absences;
    }

    LargePartLimiter getLargeParts() {
        return largeParts;
    }

    /** Returns the size of the records that all requests have read. */
    long getReadByteCount() {
        return operations.getReadByteCount() + reads.getReadByteCount() + results.getReadByteCount();
    }

    private static Evaluation shareTime(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        return evaluation.reply(
                TimeExchange.answerRequest(customer.getPartition().getHybridClock(), request.toMessage()));
    }
}
