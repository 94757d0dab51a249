package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.ConfirmationOption;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.NodeFeatures;
import io.domicile.protocol.wire.ShardStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code upgrade} commands. */
@Command(name = "upgrade", description = "Show and finalize a rolling upgrade.")
public final class UpgradeCommand {
    private final Console console;

    /** The other fields are null if the node did not answer. */
    private record Node(
            String name,
            String jurisdiction,
            @Nullable String release,
            @Nullable Integer supportedLevel,
            @Nullable Integer requiredLevel,
            @Nullable Integer activeLevel) {}

    /**
     * The levels of the cluster, each the highest of any node.
     *
     * @param finalized every node that has answered uses {@code supportedLevel}
     * @param obstacles why {@code upgrade finalize} would fail
     */
    private record Status(
            int supportedLevel,
            int requiredLevel,
            int activeLevel,
            boolean finalized,
            List<String> obstacles,
            List<Node> nodes) {
        String formatText() {
            Table table = new Table("NODE", "JURISDICTION", "RELEASE", "SUPPORTED LEVEL", "REQUIRED", "ACTIVE");
            nodes.forEach(node -> table.addRow(
                    node.name,
                    node.jurisdiction,
                    formatCell(node.release),
                    formatCell(node.supportedLevel),
                    formatCell(node.requiredLevel),
                    formatCell(node.activeLevel)));
            return table + "\n\n" + describeState()
                    + obstacles.stream().map(each -> "\n  " + each).collect(Collectors.joining());
        }

        private String describeState() {
            if (finalized) {
                return "Feature level " + activeLevel + " is active. There is nothing to finalize.";
            }
            return (requiredLevel < supportedLevel
                            ? "Any release that supports level " + requiredLevel + " can still run. "
                            : "No release below level " + requiredLevel + " can run again. ")
                    + (obstacles.isEmpty()
                            ? "'upgrade finalize' activates level " + supportedLevel + "."
                            : "Level " + supportedLevel + " cannot be finalized:");
        }

        private static String formatCell(@Nullable Object value) {
            return Objects.toString(value, "-");
        }
    }

    public UpgradeCommand(Console console) {
        this.console = console;
    }

    @Command(name = "status", description = "Show each node's release and feature levels, and what blocks 'finalize'.")
    void printStatus(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            Status status = fetchStatus(router);
            console.printResult(status, status::formatText);
        }
    }

    @Command(
            name = "finalize",
            description = "Activate the feature level of the new release. No node can be rolled back afterwards.")
    void finalizeUpgrade(@Mixin ConnectionOptions connection, @Mixin ConfirmationOption confirmation)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            Status status = fetchStatus(router);
            if (!status.finalized) {
                if (!status.obstacles.isEmpty()) {
                    throw new CommandException(CommandException.CHECK_FAILED, String.join("; ", status.obstacles));
                }
                confirmation.confirmOnTerminal(
                        "no release below feature level " + status.supportedLevel + " can run in this cluster again");
            }
            FeatureSurvey.rollOut(router, connection, console, new FeatureSet(status.supportedLevel, List.of()));
            Status result = fetchStatus(router);
            console.printResult(result, () -> "Feature level " + result.activeLevel + " is active.");
        }
    }

    private static Status fetchStatus(Router router) {
        FeatureSurvey survey = FeatureSurvey.fetchSurvey(router);
        if (survey.statuses().isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "no node answered; " + String.join("; ", survey.problems()));
        }
        FeatureSet target = new FeatureSet(survey.mergeSupported().level(), List.of());
        boolean isFinalized = survey.isActive(target);
        List<String> obstacles = new ArrayList<>(isFinalized ? List.of() : survey.listObstacles(target));
        if (!isFinalized && !FeatureSet.HIGHEST.includes(target)) {
            obstacles.add("this command line supports only feature level " + FeatureSet.HIGHEST.level()
                    + "; use that of the new release");
        }
        List<Node> nodes = new ArrayList<>();
        for (String jurisdiction : survey.jurisdictions()) {
            for (Topology.Node node : survey.topology()
                    .findJurisdiction(jurisdiction)
                    .orElseThrow()
                    .listMembers()) {
                nodes.add(describeNode(
                        node.name(), jurisdiction, survey.statuses().get(node.id())));
            }
        }
        return new Status(
                target.level(),
                findHighestLevel(survey, features -> features.getRequired().getLevel()),
                findHighestLevel(survey, features -> features.getActive().getLevel()),
                isFinalized,
                obstacles,
                nodes);
    }

    private static Node describeNode(String name, String jurisdiction, @Nullable List<ShardStatus> shards) {
        if (shards == null) {
            return new Node(name, jurisdiction, null, null, null, null);
        }
        NodeFeatures features = shards.getFirst().getFeatures();
        return new Node(
                name,
                jurisdiction,
                shards.getFirst().getRelease(),
                features.getSupported().getLevel(),
                features.getRequired().getLevel(),
                features.getActive().getLevel());
    }

    private static int findHighestLevel(FeatureSurvey survey, ToIntFunction<NodeFeatures> getLevel) {
        return survey.statuses().values().stream()
                .flatMap(List::stream)
                .map(ShardStatus::getFeatures)
                .mapToInt(getLevel)
                .max()
                .orElse(0);
    }
}
