package io.domicile.cli.deploy;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.TopologyRules;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cert} commands. */
@Command(name = "cert", description = "Issue, renew and revoke certificates, and replace authorities.")
public final class CertCommand {
    private static final int MAX_VALIDITY_DAYS = 3650;

    private final Console console;

    private record Result(String subject, String expiresAt, Path ca, Path cert, Path key) {}

    private record Renewals(List<CertificateRenewer.Renewal> certificates) {}

    private record Revocation(String jurisdiction, long mapVersion, List<Topology.User> revokedUsers) {}

    private record Revocations(List<Revocation> jurisdictions) {}

    static class AuthorityOptions extends DirectoryOption {
        @Option(
                names = "--days",
                paramLabel = "N",
                defaultValue = "730",
                description = "Validity. Default: ${DEFAULT-VALUE}.")
        int validityDays;

        Duration getValidity() {
            requireArgument(
                    validityDays >= 1 && validityDays <= MAX_VALIDITY_DAYS,
                    "--days must be from 1 to %d, not %d".formatted(MAX_VALIDITY_DAYS, validityDays));
            return Duration.ofDays(validityDays);
        }
    }

    static final class IssueOptions extends AuthorityOptions {
        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "app, reader, feed, backup, operator, admin, monitor or node.")
        Role role;

        @Option(
                names = "--name",
                required = true,
                paramLabel = "NAME",
                description = "The user's name; for role node, the node's name.")
        String name;

        @Option(names = "--region", paramLabel = "REGION", description = "Where the user runs. Not for role node.")
        @Nullable
        String region;

        @Option(
                names = "--host",
                paramLabel = "HOST",
                description = "For role node: a further DNS name or IP address. Repeatable.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--out",
                paramLabel = "DIR",
                defaultValue = ".",
                description = "Where to write ca.pem, NAME.pem and NAME.key. Default: the working directory.")
        Path outputDirectory;
    }

    public CertCommand(Console console) {
        this.console = console;
    }

    @Command(name = "issue", description = "Issue a certificate from the authority of a jurisdiction.")
    void issueCertificate(@Mixin IssueOptions options) throws IOException {
        requireValidName(options.name);
        Duration validity = options.getValidity();
        ClusterDirectory directory = ClusterDirectory.open(options.root);
        Topology.Location location = locateSubject(directory, options);
        String region = location.getRegion().name();
        requireArgument(
                !location.jurisdiction().revokedUsers().contains(new Topology.User(region, options.name)),
                "user %s of region %s was revoked; choose another --name".formatted(options.name, region));
        CertificateAuthority authority =
                directory.readAuthority(location.jurisdiction().name());

        CredentialFiles files =
                CredentialFiles.resolve(options.outputDirectory.toAbsolutePath().normalize(), options.name);
        for (Path file : List.of(files.cert(), files.key())) {
            requireArgument(!Files.exists(file), file + " already exists and is never overwritten");
        }
        requireArgument(
                !Files.exists(files.ca())
                        || PemFiles.readCertificate(files.ca()).equals(authority.getCertificate()),
                files.ca() + " is the certificate of another authority; choose another --out");

        Topology.Backup agent = location.jurisdiction().listActiveBackups().stream()
                .filter(backup ->
                        backup.name().equals(options.name) && backup.region().equals(region))
                .findFirst()
                .orElse(null);
        Credential credential;
        if (options.role == Role.NODE) {
            credential = authority.issueNodeCredential(region, options.name, listHosts(directory, options), validity);
        } else if (options.role == Role.BACKUP && agent != null) {
            credential = authority.issueBackupCredential(region, agent.name(), agent.host(), validity);
        } else {
            credential = authority.issueUserCredential(region, options.role, options.name, validity);
        }
        Files.createDirectories(options.outputDirectory);
        new IssuedUsers(directory).addUser(region, options.name);
        files.write(directory.readTrustedAuthorities(location.jurisdiction().name()), credential);

        String expiresAt = credential.certificate().getNotAfter().toInstant().toString();
        console.printResult(
                new Result(credential.toString(), expiresAt, files.ca(), files.cert(), files.key()),
                () -> "Issued %s, valid until %s.\n  --ca %s --cert %s --key %s"
                        .formatted(credential, expiresAt, files.ca(), files.cert(), files.key()));
    }

    @Command(name = "renew", description = "Replace certificates by ones with the same key and a new expiry date.")
    void renewCertificates(
            @Mixin AuthorityOptions options,
            @Parameters(
                            paramLabel = "FILE",
                            arity = "0..*",
                            description = "Default: all node and client certificates in the cluster directory.")
                    @Nullable
                    List<Path> files)
            throws IOException {
        CertificateRenewer renewer = new CertificateRenewer(ClusterDirectory.open(options.root));
        List<CertificateRenewer.Renewal> renewals = renewer.renewCertificates(
                files == null ? renewer.listCertificateFiles() : files, options.getValidity());
        if (files == null) {
            renewer.directory().topology().jurisdictions().stream()
                    .flatMap(map -> renewer.describeMissingAgentFiles(map).stream())
                    .forEach(problem -> console.printProgress("warning: " + problem));
        }
        Table table = new Table("NAME", "VALID UNTIL", "FILE");
        renewals.forEach(renewal -> table.addRow(renewal.name(), renewal.expiresAt(), renewal.cert()));
        console.printResult(
                new Renewals(renewals),
                () -> table + "\n\nCopy each file to where it is used. A running node reloads its certificate.");
    }

    @Command(name = "add-authority", description = "Issue from another authority, and trust it beside the present one.")
    void addAuthority(
            @Mixin DirectoryOption options,
            @Parameters(index = "0", paramLabel = "JURISDICTION", description = "Its jurisdiction.")
                    String jurisdiction,
            @Parameters(index = "1", paramLabel = "CERT", description = "Its certificate, self-signed or intermediate.")
                    Path certFile,
            @Parameters(index = "2", paramLabel = "KEY", description = "Its ECDSA key.") Path keyFile)
            throws IOException {
        printTrustFiles(openRotation(options, jurisdiction).addAuthority(certFile, keyFile), " Then run 'cert renew'.");
    }

    @Command(name = "drop-authorities", description = "Stop trusting all authorities but the newest.")
    void dropAuthorities(
            @Mixin DirectoryOption options,
            @Parameters(paramLabel = "JURISDICTION", description = "Their jurisdiction.") String jurisdiction)
            throws IOException {
        printTrustFiles(openRotation(options, jurisdiction).dropEarlierAuthorities(), "");
    }

    @Command(name = "revoke", description = "Refuse all certificates of one user, for good.")
    void revokeUser(
            @Parameters(index = "0", paramLabel = "REGION", description = "The certificate's region (L).")
                    String region,
            @Parameters(index = "1", paramLabel = "NAME", description = "The certificate's name (CN).") String name,
            @Option(names = "--unlisted", description = "Revoke a name that no users.txt in --dir lists.")
                    boolean isUnlisted,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            String jurisdiction = router.getJurisdictionOfRegion(region);
            if (router.getTopology().findNode(name).isPresent()) {
                console.printProgress("warning: " + name
                        + " is also a node; only 'node remove' revokes the certificate of role node");
            }
            if (!isUnlisted) {
                requireIssued(connection, region, name);
            }
            Topology updated = router.getAdminClient(jurisdiction)
                    .executeRequest(new AdminRequest.RevokeUser(new Topology.User(region, name)), Topology.class);
            connection.saveTopology(updated);
            Topology.Jurisdiction map = updated.findJurisdiction(jurisdiction).orElseThrow();
            console.printResult(
                    new Revocation(jurisdiction, map.version(), map.revokedUsers()),
                    () -> "Revoked user %s of region %s. Each node refuses it once it has version %d of the map of %s."
                            .formatted(name, region, map.version(), jurisdiction));
        }
    }

    @Command(name = "list-revoked", description = "Show the users that the nodes refuse.")
    void listRevokedUsers(@Mixin ConnectionOptions connection) {
        List<Revocation> revocations = new ArrayList<>();
        Table table = new Table("JURISDICTION", "REGION", "NAME");
        try (Router router = connection.connect(Role.ADMIN)) {
            for (String jurisdiction : router.listSelectedJurisdictions()) {
                Topology.Jurisdiction map = router.getAdminClient(jurisdiction)
                        .executeRequest(new AdminRequest.ReadMap(), Topology.class)
                        .findJurisdiction(jurisdiction)
                        .orElseThrow();
                revocations.add(new Revocation(jurisdiction, map.version(), map.revokedUsers()));
                map.revokedUsers().forEach(user -> table.addRow(jurisdiction, user.region(), user.name()));
            }
        }
        console.printResult(new Revocations(revocations), () -> table);
    }

    private static AuthorityRotation openRotation(DirectoryOption options, String jurisdiction) {
        ClusterDirectory directory = ClusterDirectory.open(options.root);
        requireArgument(
                directory.topology().findJurisdiction(jurisdiction).isPresent(),
                "the topology has no jurisdiction '" + jurisdiction + "'");
        return new AuthorityRotation(directory, jurisdiction);
    }

    private void printTrustFiles(List<Path> files, String nextStep) {
        console.printResult(
                Map.of("files", files),
                () -> files.stream().map(file -> file + "\n").collect(Collectors.joining())
                        + "\nCopy each file to its node or backup agent, and ca.pem to every application of the jurisdiction."
                        + nextStep);
    }

    private static void requireIssued(ConnectionOptions connection, String region, String name) throws IOException {
        IssuedUsers users = connection
                .findDirectory()
                .map(root -> new IssuedUsers(ClusterDirectory.open(root)))
                .filter(IssuedUsers::hasList)
                .orElseThrow(() -> CommandException.createInvalidArgument(
                        "no --dir with a users.txt confirms user %s of region %s; check that they equal the certificate's CN and L, and add --unlisted"
                                .formatted(name, region)));
        requireArgument(
                users.containsUser(region, name),
                "%s lists no certificate for user %s of region %s; check the spelling, or add --unlisted"
                        .formatted(users.getFile(), name, region));
    }

    private static void requireValidName(String name) {
        requireArgument(
                name.matches("[A-Za-z0-9][A-Za-z0-9@._-]{0,63}") && !name.equals("ca"),
                "the name must be 1 to 64 letters, digits and '@._-', start with a letter or digit, and not be 'ca'");
    }

    private static Topology.Location locateSubject(ClusterDirectory directory, IssueOptions options) {
        if (options.role == Role.NODE) {
            requireArgument(options.region == null, "--region is not for role node; the topology gives the region");
            return directory.topology().locateNode(getNode(directory, options).id());
        }
        requireArgument(options.hosts.isEmpty(), "--host is only for role node");
        if (options.region == null) {
            throw CommandException.createInvalidArgument("role " + options.role.getRoleName() + " needs --region");
        }
        return directory.locateRegion(options.region);
    }

    private static List<String> listHosts(ClusterDirectory directory, IssueOptions options) {
        List<String> hosts = new ArrayList<>(ClusterProvisioner.listHostNames(getNode(directory, options)));
        // A certificate can be valid for all names of a domain.
        options.hosts.forEach(
                host -> TopologyRules.validateHost(host.replaceFirst("^\\*\\.", ""), "node " + options.name));
        hosts.addAll(options.hosts);
        return hosts;
    }

    private static Topology.Node getNode(ClusterDirectory directory, IssueOptions options) {
        return directory
                .topology()
                .findNode(options.name)
                .orElseThrow(() ->
                        CommandException.createInvalidArgument("the topology has no node '" + options.name + "'"));
    }
}
