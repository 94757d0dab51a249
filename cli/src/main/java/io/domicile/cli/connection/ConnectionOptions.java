package io.domicile.cli.connection;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.ClientBuilder;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say which cluster a command talks to, and as whom. A picocli mixin. */
public final class ConnectionOptions {
    private static final int FIRST_ORDER = 100;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--dir",
            order = FIRST_ORDER,
            paramLabel = "DIR",
            defaultValue = "${env:DOMICILE_DIR}",
            description = "A cluster directory of 'local start' or 'init'. [DOMICILE_DIR]")
    private @Nullable Path root;

    @Option(
            names = "--region",
            order = FIRST_ORDER + 1,
            paramLabel = "REGION",
            defaultValue = "${env:DOMICILE_REGION}",
            description = "With --dir: the region where requests enter. With a directory of 'init', records stay in"
                    + " its jurisdiction; by default in that which issued the first customer id. [DOMICILE_REGION]")
    private @Nullable String region;

    @Option(
            names = "--endpoints",
            order = FIRST_ORDER + 2,
            paramLabel = "HOST:PORT,...",
            defaultValue = "${env:DOMICILE_ENDPOINTS}",
            description = "Instead of --dir: nodes of the certificate's jurisdiction. [DOMICILE_ENDPOINTS]")
    private @Nullable String endpoints;

    @Option(
            names = "--ca",
            order = FIRST_ORDER + 3,
            paramLabel = "FILE",
            defaultValue = "${env:DOMICILE_CA}",
            description = "With --endpoints: the authority's certificate. [DOMICILE_CA]")
    private @Nullable Path caFile;

    @Option(
            names = "--cert",
            order = FIRST_ORDER + 4,
            paramLabel = "FILE",
            defaultValue = "${env:DOMICILE_CERT}",
            description = "With --endpoints: the client certificate. [DOMICILE_CERT]")
    private @Nullable Path certFile;

    @Option(
            names = "--key",
            order = FIRST_ORDER + 5,
            paramLabel = "FILE",
            defaultValue = "${env:DOMICILE_KEY}",
            description = "With --endpoints: its private key. [DOMICILE_KEY]")
    private @Nullable Path keyFile;

    /** Returns a router for requests without contents. {@code role} selects the credentials in a cluster directory. */
    public Router connect(Role role) {
        return connect(role, UnaryOperator.identity());
    }

    /**
     * Returns a router for a command that sends or receives contents, with further settings for each client. Only with
     * a local cluster, whose jurisdictions all share this machine anyway, does it use more than one jurisdiction.
     */
    public Router connectForContents(UnaryOperator<ClientBuilder> configure) {
        return connectForContents(Role.APP, configure);
    }

    public Router connectForContents(Role role, UnaryOperator<ClientBuilder> configure) {
        Router router = connect(role, configure);
        return findDirectory().filter(ClusterDirectory::isLocal).isPresent()
                ? router
                : router.confineToOneJurisdiction();
    }

    private Router connect(Role role, UnaryOperator<ClientBuilder> configure) {
        Path directory = findDirectory().orElse(null);
        if (directory != null) {
            requireAbsent(List.of("--endpoints", "--ca", "--cert", "--key"), "--dir");
            return Router.connectDirectory(ClusterDirectory.open(directory), region, role, configure);
        }
        if (endpoints == null || caFile == null || certFile == null || keyFile == null) {
            throw CommandException.createInvalidArgument(
                    "name the cluster with --dir, or with all of --endpoints, --ca, --cert and --key");
        }
        requireAbsent(List.of("--region"), "--endpoints, where the certificate gives the region");
        List<String> endpointList =
                Arrays.stream(endpoints.split(",", -1)).map(String::strip).toList();
        CredentialFiles credentials = new CredentialFiles(caFile, certFile, keyFile);
        return Router.wrapClient(
                configure.apply(credentials.createClientBuilder(endpointList)).build(), credentials);
    }

    /** Returns the cluster directory, unless the command connects by endpoints. */
    public Optional<Path> findDirectory() {
        // An option on the command line overrides the environment variable of the other way to connect.
        return root == null || (endpoints != null && !isOnCommandLine("--dir")) ? Optional.empty() : Optional.of(root);
    }

    /** Returns the authorities that the command trusts for the receipts of {@code jurisdiction}. */
    public List<X509Certificate> readReceiptAuthorities(String jurisdiction) {
        return findDirectory()
                .map(directory -> ClusterDirectory.open(directory).readReceiptAuthorities(jurisdiction))
                .orElseGet(() -> Credentials.readCertificates(Objects.requireNonNull(caFile)));
    }

    /** Records a changed map in the cluster directory, if the command uses one. */
    public void saveTopology(Topology updated) throws IOException {
        Path directory = findDirectory().orElse(null);
        if (directory != null) {
            CommandFiles.writeAfterChange(
                    "the command took effect, and repeating it updates the directory",
                    () -> ClusterDirectory.open(directory).saveTopology(updated));
        }
    }

    private void requireAbsent(List<String> options, String reason) {
        for (String option : options) {
            requireArgument(!isOnCommandLine(option), option + " cannot be combined with " + reason);
        }
    }

    private boolean isOnCommandLine(String option) {
        return command.commandLine().getParseResult().hasMatchedOption(option);
    }
}
