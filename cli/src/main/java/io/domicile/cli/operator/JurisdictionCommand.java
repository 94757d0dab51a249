package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.ConfirmationOption;
import io.domicile.cli.console.Console;
import io.domicile.cli.deploy.JurisdictionInstaller;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code jurisdiction} commands. Each can be repeated safely. */
@Command(name = "jurisdiction", description = "Add a jurisdiction to a running cluster.")
public final class JurisdictionCommand {
    private final Console console;

    private record Addition(String jurisdiction, List<Path> nodeDirectories) {}

    private record Enabling(String jurisdiction, boolean enabled) {}

    public JurisdictionCommand(Console console) {
        this.console = console;
    }

    @Command(name = "add", description = "Write the files of a new jurisdiction, and list it in those of every node.")
    void addJurisdiction(
            @Option(
                            names = "--topology",
                            required = true,
                            paramLabel = "FILE",
                            description = "As for 'init', with only the new jurisdiction.")
                    Path file,
            @Mixin InstallOptions options,
            @Mixin ConfirmationOption confirmation)
            throws IOException {
        Topology.Jurisdiction requested = JurisdictionInstaller.readJurisdiction(file);
        ClusterDirectory directory = ClusterDirectory.open(options.root);
        if (!JurisdictionInstaller.isAdded(directory.topology(), requested)) {
            try (Router router = Router.connectDirectory(directory, null, Role.ADMIN, UnaryOperator.identity())) {
                FeatureSurvey survey = FeatureSurvey.fetchSurvey(router);
                survey.requireNoObstacle(FeatureSet.NONE);
                JurisdictionInstaller.planTopology(survey.topology(), requested);
                directory.saveTopology(survey.topology());
            }
            confirmation.confirmOnTerminal(
                    "jurisdiction " + requested.name() + " can never be removed once a node has started with it");
        }
        JurisdictionInstaller installer = LocalCluster.exists(options.root)
                ? LocalCluster.open(options.root, console::printProgress).createJurisdictionInstaller()
                : new JurisdictionInstaller(
                        options.root, options.createInstaller().memoryMib(), null);
        List<Path> nodeDirectories = installer.addJurisdiction(requested).listMembers().stream()
                .map(directory::getNodeDirectory)
                .toList();
        console.printResult(new Addition(requested.name(), nodeDirectories), () ->
                """
                Added jurisdiction %1$s to %2$s.
                1. Copy cluster.json, node.json and ca-%1$s.pem from each existing node's directory to its host, and restart one region at a time.
                2. Install the new nodes, and start each once with --bootstrap: %3$s
                3. Run 'domicile jurisdiction enable %1$s'.""".formatted(requested.name(), directory.root(), nodeDirectories));
    }

    @Command(name = "enable", description = "Allow moves to and from an added jurisdiction, once every node lists it.")
    void enableJurisdiction(
            @Parameters(paramLabel = "JURISDICTION", description = "The added jurisdiction.") String name,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<String> added = router.getTopology().addedJurisdictions();
            requireArgument(added.contains(name), "'" + name + "' is not one of the added jurisdictions " + added);
            FeatureSurvey.rollOut(
                    router, connection, console, new FeatureSet(0, added.subList(0, added.indexOf(name) + 1)));
        }
        console.printResult(
                new Enabling(name, true),
                () -> "Jurisdiction " + name
                        + " is enabled. Applications need new clients for the ids that it issues.");
    }
}
