package io.domicile.cli.operator;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.operator.ReceiptFiles.VerifiedReceipt;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.MoveId;
import io.domicile.server.NodeConfig;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.transport.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The {@code receipt} commands. */
@Command(name = "receipt", description = "Check erasure receipts offline.")
public final class ReceiptCommand {
    private final Console console;

    /**
     * The result of a verification.
     *
     * @param overwritten false if a disk may have kept the erased bytes; null if a version 1 statement leaves it open
     */
    private record Result(
            boolean valid,
            String moveId,
            String sourceJurisdiction,
            @Nullable String destinationJurisdiction,
            @Nullable Boolean overwritten,
            List<String> unsignedFields,
            List<ReceiptJson.HolderJson> holders) {}

    /** {@code overwrittenCount} receipts show that no disk has kept the erased bytes. */
    private record DirectoryResult(boolean valid, int receiptCount, long overwrittenCount) {}

    static final class AuthorityOptions {
        @Option(
                names = "--ca",
                paramLabel = "FILE",
                defaultValue = "${env:DOMICILE_CA}",
                description = "The certificate of the source jurisdiction's authority. [DOMICILE_CA]")
        @Nullable
        Path caFile;

        @Option(
                names = "--dir",
                paramLabel = "DIR",
                defaultValue = "${env:DOMICILE_DIR}",
                description = "Instead of --ca: a cluster directory that holds the certificate. [DOMICILE_DIR]")
        @Nullable
        Path root;

        @Option(
                names = "--cluster-secret",
                paramLabel = "FILE",
                description = "With a --customer id and without --dir: a node's cluster.secret.")
        @Nullable
        Path secretFile;

        @Spec(Spec.Target.MIXEE)
        CommandSpec command;

        /** An option overrides the environment variable of the other. If both options are given, they must agree. */
        List<X509Certificate> readAuthorities(String jurisdiction) {
            ParseResult arguments = command.commandLine().getParseResult();
            if (caFile != null && !arguments.hasMatchedOption("--dir")) {
                return Credentials.readCertificates(caFile);
            }
            List<X509Certificate> directoryAuthorities = readDirectoryAuthorities(jurisdiction);
            if (caFile == null || !arguments.hasMatchedOption("--ca")) {
                return directoryAuthorities;
            }
            List<X509Certificate> givenAuthorities = Credentials.readCertificates(caFile);
            if (Collections.disjoint(givenAuthorities, directoryAuthorities)) {
                throw new CommandException(
                        ReceiptFiles.INVALID_RECEIPT, "--ca is not the authority of " + jurisdiction + " in --dir");
            }
            return givenAuthorities;
        }

        Digest resolveDigest(String customer) throws IOException {
            if (Digest.isHex(customer)) {
                return Digest.parseHex(customer);
            }
            Path file = secretFile != null || root == null
                    ? secretFile
                    : ClusterDirectory.open(root).findSecretFile().orElse(null);
            if (file == null) {
                throw CommandException.createInvalidArgument(
                        "a --customer id needs --cluster-secret FILE or a --dir that has the secret, because its digest is keyed");
            }
            return new Digester(NodeConfig.readClusterSecret(file)).computeDigest(customer);
        }

        private List<X509Certificate> readDirectoryAuthorities(String jurisdiction) {
            if (root == null) {
                throw CommandException.createInvalidArgument(
                        "name the authority to trust, with --ca FILE or --dir DIR");
            }
            ClusterDirectory directory = ClusterDirectory.open(root);
            if (directory.topology().findJurisdiction(jurisdiction).isEmpty()) {
                throw new CommandException(
                        ReceiptFiles.INVALID_RECEIPT, "source_jurisdiction is not a jurisdiction of the cluster");
            }
            return directory.readReceiptAuthorities(jurisdiction);
        }
    }

    public ReceiptCommand(Console console) {
        this.console = console;
    }

    @Command(name = "verify", description = "Verify the signatures of a receipt, and that it lacks no holder.")
    void verifyReceipt(
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "A receipt (JSON or binary) or a move's JSON, a directory of them, or - for stdin.")
                    Path file,
            @Option(
                            names = "--customer",
                            paramLabel = "CUSTOMER",
                            description = "Also check that the receipt is that of this id or digest.")
                    @Nullable
                    String customer,
            @Mixin AuthorityOptions authority)
            throws IOException {
        if (Files.isDirectory(file)) {
            CommandException.requireArgument(customer == null, "--customer needs one receipt, not a directory");
            verifyDirectory(file, authority);
            return;
        }
        VerifiedReceipt verified = ReceiptFiles.readVerifiedReceipt(console, file, authority::readAuthorities);
        ReceiptJson receipt = verified.receipt();
        if (customer != null
                && !authority
                        .resolveDigest(customer)
                        .equals(MoveId.parse(receipt.moveId()).digest())) {
            throw new CommandException(
                    ReceiptFiles.INVALID_RECEIPT,
                    "the receipt is for another customer than --customer, or the cluster secret is not its cluster's");
        }
        console.printResult(
                new Result(
                        true,
                        receipt.moveId(),
                        receipt.sourceJurisdiction(),
                        receipt.destinationJurisdiction(),
                        summarizeOverwrites(receipt),
                        verified.unsignedFields(),
                        receipt.holders()),
                () -> formatReceipt(receipt, verified.unsignedFields()));
    }

    /** Ignores hidden files, such as the temporary file of an interrupted command. */
    private void verifyDirectory(Path directory, AuthorityOptions authority) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            files = paths.filter(
                            path -> Files.isRegularFile(path) && !path.toFile().isHidden())
                    .toList();
        }
        CommandException.requireArgument(!files.isEmpty(), "directory " + directory + " has no file");
        Map<String, List<X509Certificate>> authorities = new ConcurrentHashMap<>();
        LongAdder invalidCount = new LongAdder();
        LongAdder overwrittenCount = new LongAdder();
        files.parallelStream().forEach(file -> {
            try {
                ReceiptJson receipt = ReceiptFiles.readVerifiedReceipt(
                                console, file, name -> authorities.computeIfAbsent(name, authority::readAuthorities))
                        .receipt();
                overwrittenCount.add(Objects.equals(summarizeOverwrites(receipt), true) ? 1 : 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (CommandException e) {
                if (e.getCode().equals(CommandException.INVALID_ARGUMENT)) {
                    throw e;
                }
                invalidCount.increment();
                console.printProgress(file + ": " + e.getMessage());
            }
        });
        if (invalidCount.sum() > 0) {
            throw new CommandException(
                    ReceiptFiles.INVALID_RECEIPT,
                    "%d of %d receipts are invalid".formatted(invalidCount.sum(), files.size()));
        }
        console.printResult(
                new DirectoryResult(true, files.size(), overwrittenCount.sum()),
                () -> "All %d receipts are valid. %d of them show that every disk has overwritten the erased bytes."
                        .formatted(files.size(), overwrittenCount.sum()));
    }

    private static @Nullable Boolean summarizeOverwrites(ReceiptJson receipt) {
        if (receipt.describeRemainingBytes().isPresent()) {
            return false;
        }
        return receipt.holders().stream().allMatch(holder -> holder.retired() || holder.overwritten() != null)
                ? Boolean.TRUE
                : null;
    }

    private static String formatReceipt(ReceiptJson receipt, List<String> unsignedFields) {
        String destination = receipt.destinationJurisdiction();
        String name = receipt.describesPurge()
                ? "purge " + receipt.moveId()
                : destination == null
                        ? "erasure " + receipt.moveId()
                        : "move " + receipt.moveId() + " to " + destination;
        String erased = receipt.describesPurge() ? "deleted or overwritten record" : "copy";
        StringBuilder text = new StringBuilder(receipt.describeRemainingBytes()
                .map(problem -> "The receipt is valid: %s left no file with a %s in %s, but %s.\n"
                        .formatted(name, erased, receipt.sourceJurisdiction(), problem))
                .orElse("The receipt is valid: %s left no %s in %s.\n"
                        .formatted(name, erased, receipt.sourceJurisdiction())));
        if (summarizeOverwrites(receipt) == null) {
            text.append("That assumes file systems that overwrite in place; a version 1 statement names none.\n");
        }
        if (!unsignedFields.isEmpty()) {
            text.append("Not signed in version 1, and so not verified: " + String.join(", ", unsignedFields) + ".\n");
        }
        Table table = new Table("NODE", "DISK", "ERASED AT", "FILE SYSTEM");
        for (ReceiptJson.HolderJson holder : receipt.holders()) {
            table.addRow(
                    holder.node(),
                    holder.diskId(),
                    Objects.toString(holder.erasedAt(), "retired by an operator"),
                    Objects.toString(holder.fileSystem(), "-"));
        }
        return text + "\n" + table;
    }
}
