package io.domicile.cli.transfer;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.ConfirmationOption;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.HybridTimeConverter;
import io.domicile.cli.console.Problems;
import io.domicile.cli.console.Table;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Role;
import io.domicile.server.json.ProblemJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of {@code backup restore}. */
public final class BackupRestorer {
    private static final int CONCURRENT_CUSTOMER_COUNT = 16;

    /** With {@code --yes} nobody has seen a preview, so a concurrent write only makes the command compare again. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    private static final String PREVIEWED = "previewed";
    private static final String UNFINISHED = "unfinished";

    @Mixin
    private BackupSelection selection;

    @Option(
            names = "--at",
            required = true,
            paramLabel = "TIME",
            converter = HybridTimeConverter.class,
            description = "In RFC 3339 format, such as a restore point of 'backup create'.")
    private long time;

    @Option(names = "--dry-run", description = "Only print the preview.")
    private boolean isDryRun;

    @Option(
            names = "--if-version",
            paramLabel = "VERSION",
            description = "For one customer: fail if a write follows the version that a preview has shown.")
    private @Nullable Long requiredVersion;

    @Option(
            names = "--accept-partial-transactions",
            description = "Restore the customers even if other customers of their transactions are not restored.")
    private boolean acceptsPartialTransactions;

    @Mixin
    private ConfirmationOption confirmation;

    /** @param state {@code previewed}, {@code restored}, {@code unchanged}, {@code unfinished} or {@code failed} */
    private record Outcome(
            String customer,
            String state,
            @JsonUnwrapped RestorePlan.@Nullable Effect effect,
            List<String> partialTransactions,
            @Nullable ProblemJson error) {
        static Outcome createFailure(String customerId, RuntimeException cause) {
            return new Outcome(customerId, "failed", null, List.of(), Problems.create(cause));
        }

        private boolean isUnfinished() {
            return state.equals(UNFINISHED);
        }
    }

    /** What the steps of one command share. */
    private record Context(
            StepRunner runner, BackupReader reader, PartialRestoreCheck check, RestoreGroup group, int customerCount) {}

    /** Provides the clients and the threads of the customers' steps. The simulator has its own. */
    interface StepRunner {
        <T> T routeClient(String customerId, Function<DomicileClient, T> step);

        <T, R> List<R> runSteps(Collection<T> inputs, Function<T, R> step);
    }

    private record ConcurrentRunner(Router router) implements StepRunner {
        @Override
        public <T> T routeClient(String customerId, Function<DomicileClient, T> step) {
            return router.routeClient(customerId, step);
        }

        @Override
        public <T, R> List<R> runSteps(Collection<T> inputs, Function<T, R> step) {
            return inputs.stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_CUSTOMER_COUNT, step))
                    .toList();
        }
    }

    private interface Step {
        RestorePlan.Effect runStep(RestorePlan plan, BackupReader.State backup, @Nullable Long version)
                throws IOException;
    }

    public void restoreCustomers(Console console, ConnectionOptions connection) throws IOException {
        Set<String> customerIds = selection.readIds(console);
        CommandException.requireArgument(
                requiredVersion == null || customerIds.size() == 1, "--if-version needs one customer");
        try (Router router = connection.connectForContents(Role.ADMIN, TransferProgress::configureClient);
                BackupReader reader = new BackupReader(
                        router, console, selection.getAgentName(), time, true, BackupReader.DepartedStates.NONE)) {
            // Otherwise the fastest of the concurrent previews would select the jurisdiction.
            customerIds.forEach(id -> router.selectJurisdiction(Router.getIssuer(id)));
            restoreCustomers(console, customerIds, new ConcurrentRunner(router), reader, new SecureRandom());
        }
    }

    void restoreCustomers(
            Console console, Set<String> customerIds, StepRunner runner, BackupReader reader, RandomGenerator random) {
        Context context = new Context(
                runner,
                reader,
                new PartialRestoreCheck(reader, customerIds),
                new RestoreGroup(random, acceptsPartialTransactions),
                customerIds.size());
        List<Outcome> previews = runner.runSteps(
                customerIds,
                id -> runStep(context, id, PREVIEWED, (plan, backup, version) -> {
                    // The nodes check a higher version during the restore, which a dry run omits.
                    requireVersion(requiredVersion == null
                            || requiredVersion.equals(version)
                            || (!isDryRun && version != null && requiredVersion < version));
                    return plan.previewRestore(backup);
                }));
        if (isDryRun || previews.stream().anyMatch(outcome -> outcome.error() != null)) {
            printOutcomes(console, previews, "; nothing was changed");
            return;
        }
        if (!confirmation.isConfirmed()) {
            console.printProgress(formatOutcomes(previews).toString());
        }
        confirmation.requireConfirmation(describeEffects(previews));
        List<Outcome> outcomes = runner.runSteps(previews, preview -> applyRestore(context, preview));
        if (outcomes.stream()
                .noneMatch(outcome -> outcome.error() != null && context.group.isMember(outcome.customer()))) {
            outcomes = runner.runSteps(outcomes, outcome -> finishRestore(context, outcome));
        }
        outcomes = context.runner.runSteps(outcomes, outcome -> checkServed(context, outcome));
        long unfinishedCount = outcomes.stream().filter(Outcome::isUnfinished).count();
        printOutcomes(
                console,
                outcomes,
                unfinishedCount > 0
                        ? "; " + unfinishedCount + " unfinished customers are refused until the command is repeated"
                        : "");
    }

    private static Outcome finishRestore(Context context, Outcome outcome) {
        if (!outcome.isUnfinished()) {
            return outcome;
        }
        String customerId = outcome.customer();
        try {
            return context.runner.routeClient(customerId, client -> {
                context.group.finishRestore(client, customerId);
                String state = Objects.requireNonNull(outcome.effect()).changesNothing() ? "unchanged" : "restored";
                return new Outcome(customerId, state, outcome.effect(), outcome.partialTransactions(), null);
            });
        } catch (CommandException | DomicileException e) {
            return Outcome.createFailure(customerId, describeInterruption(e));
        }
    }

    /** A restore that replaces all records keeps the quarantine for a part that they may lack. */
    private static Outcome checkServed(Context context, Outcome outcome) {
        RestorePlan.Effect effect = outcome.effect();
        if (effect == null || effect.version() != null || outcome.isUnfinished()) {
            return outcome;
        }
        try {
            return context.runner.routeClient(outcome.customer(), client -> {
                requireNoFailure(client, outcome.customer(), ErrorCode.RECORDS_DAMAGED);
                return outcome;
            });
        } catch (CommandException | DomicileException e) {
            ProblemJson problem = Problems.create(e);
            return Outcome.createFailure(
                    outcome.customer(),
                    new CommandException(problem.code(), "its records are restored, but " + problem.detail()));
        }
    }

    private static CommandException describeInterruption(RuntimeException cause) {
        return new CommandException(
                CommandException.OUTCOME_UNKNOWN,
                Problems.create(cause).detail() + "; the customer may be refused until the command is repeated",
                cause);
    }

    private Outcome applyRestore(Context context, Outcome preview) {
        Long previewedVersion = requiredVersion != null
                ? requiredVersion
                : Objects.requireNonNull(preview.effect()).version();
        boolean needsSameVersion = !confirmation.isConfirmed() || requiredVersion != null;
        String state = context.group.isMember(preview.customer()) ? UNFINISHED : "restored";
        for (int attemptCount = 1; ; attemptCount++) {
            Outcome outcome = runStep(context, preview.customer(), state, (plan, backup, version) -> {
                if (needsSameVersion && version != null && previewedVersion != null && previewedVersion < version) {
                    // Only the nodes know whether a write or an aborted transaction has raised the version.
                    plan.setExpectedVersion(previewedVersion);
                } else {
                    requireVersion(!needsSameVersion || Objects.equals(version, previewedVersion));
                }
                return plan.applyRestore(backup, /* acceptsLostKeys= */ previewedVersion == null, context.group);
            });
            ProblemJson error = outcome.error();
            if (error == null
                    || !error.code().equals(ErrorCode.CONDITION_FAILED.getCodeName())
                    || needsSameVersion
                    || attemptCount == MAX_ATTEMPT_COUNT) {
                return outcome;
            }
        }
    }

    private Outcome runStep(Context context, String customerId, String state, Step step) {
        try {
            return context.runner.routeClient(
                    customerId, client -> runAtHome(client, context, customerId, state, step));
        } catch (CommandException | DomicileException | UncheckedIOException e) {
            return Outcome.createFailure(customerId, e);
        }
    }

    /** The present records are read last, so that a concurrent write seldom falls between them and the restore. */
    private Outcome runAtHome(DomicileClient client, Context context, String customerId, String state, Step step) {
        try (RestorePlan plan = new RestorePlan(client, customerId)) {
            requireNoFailure(client, customerId, ErrorCode.WRONG_JURISDICTION);
            BackupReader.State backup = context.reader.readCustomer(client, customerId);
            RestoreAudit.Result audit = context.check.auditCustomer(client, backup.summary());
            Long version = plan.readPresentRecords();
            List<String> transactions =
                    PartialRestoreCheck.listTransactions(client, customerId, audit, plan.isRefused() ? null : version);
            requireWholeTransactions(transactions);
            if (state.equals(PREVIEWED)) {
                context.group.addCustomer(
                        customerId,
                        client.computeDigest(customerId),
                        audit.counterparts(),
                        !transactions.isEmpty() && context.customerCount > 1);
            }
            try {
                RestorePlan.Effect effect = step.runStep(plan, backup, version);
                return new Outcome(
                        customerId,
                        effect.changesNothing() && !state.equals(UNFINISHED) ? "unchanged" : state,
                        effect,
                        transactions,
                        null);
            } catch (CommandException | DomicileException e) {
                if (!plan.hasStarted()) {
                    throw e;
                }
                throw describeInterruption(e);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireWholeTransactions(List<String> partialTransactions) {
        if (!partialTransactions.isEmpty() && !acceptsPartialTransactions) {
            throw new DomicileException(
                    ErrorCode.CONDITION_FAILED,
                    "the restore would leave " + describePartialTransactions(partialTransactions)
                            + "; name the other customers too and stop their writers, or pass --accept-partial-transactions");
        }
    }

    private static String describePartialTransactions(List<String> transactions) {
        return "only a part of " + Console.escapeControlCharacters(String.join(", and of ", transactions))
                + (transactions.size() >= RestoreAudit.MAX_FINDING_COUNT ? ", and perhaps of more" : "");
    }

    /** Fails if a read of the customer fails with {@code code}. */
    private static void requireNoFailure(DomicileClient client, String customerId, ErrorCode code) {
        try {
            client.asBlocking()
                    .scan(customerId, ScanQuery.ofPrefix("").withLimit(1).withKeysOnly(true), RequestOptions.DEFAULT);
        } catch (DomicileException e) {
            if (e.getCode() == code) {
                throw e;
            }
        }
    }

    private static void requireVersion(boolean hasVersion) {
        if (!hasVersion) {
            throw new DomicileException(ErrorCode.CONDITION_FAILED, "the customer has changed since the preview");
        }
    }

    private static String describeEffects(List<Outcome> previews) {
        List<RestorePlan.Effect> effects = previews.stream()
                .map(preview -> Objects.requireNonNull(preview.effect()))
                .filter(effect -> !effect.changesNothing() || effect.undoneWriteCount() > 0)
                .toList();
        long unreadableCount =
                effects.stream().filter(effect -> effect.version() == null).count();
        return "the restore undoes %d writes of %d customers"
                        .formatted(
                                effects.stream()
                                        .mapToLong(RestorePlan.Effect::undoneWriteCount)
                                        .sum(),
                                effects.size())
                + (unreadableCount == 0
                        ? ""
                        : ", of whom " + unreadableCount + " cannot be read and may lose idempotency keys");
    }

    private static void printOutcomes(Console console, List<Outcome> outcomes, String failureSuffix) {
        console.printResult(Map.of("customers", outcomes), () -> formatOutcomes(outcomes));
        List<Outcome> failed =
                outcomes.stream().filter(outcome -> outcome.error() != null).toList();
        if (!failed.isEmpty()) {
            ProblemJson error = Objects.requireNonNull(failed.getFirst().error());
            throw new CommandException(
                    error.code(),
                    "%d of %d customers failed, first %s: %s%s"
                            .formatted(
                                    failed.size(),
                                    outcomes.size(),
                                    Console.escapeControlCharacters(
                                            failed.getFirst().customer()),
                                    error.detail(),
                                    failureSuffix));
        }
    }

    private static Table formatOutcomes(List<Outcome> outcomes) {
        Table table = new Table("CUSTOMER", "VERSION", "UNDONE WRITES", "PUTS", "DELETES", "STATE");
        for (Outcome outcome : outcomes) {
            RestorePlan.Effect effect = outcome.effect();
            if (effect == null) {
                table.addRow(
                        outcome.customer(),
                        "-",
                        "-",
                        "-",
                        "-",
                        Objects.requireNonNull(outcome.error()).detail());
            } else {
                table.addRow(
                        outcome.customer(),
                        Objects.toString(effect.version(), "unreadable"),
                        effect.undoneWriteCount(),
                        effect.putCount(),
                        effect.deleteCount(),
                        outcome.partialTransactions().isEmpty()
                                ? outcome.state()
                                : outcome.state() + ", with "
                                        + describePartialTransactions(outcome.partialTransactions()));
            }
        }
        return table;
    }
}
