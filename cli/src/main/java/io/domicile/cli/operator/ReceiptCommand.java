package io.domicile.cli.operator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.deploy.ClusterDirectory;
import io.domicile.protocol.Json;
import io.domicile.server.pki.InvalidReceiptException;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import io.domicile.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code receipt} commands. */
@Command(name = "receipt", description = "Check erasure receipts offline.")
public final class ReceiptCommand {
    private static final String INVALID_RECEIPT = "invalid_receipt";
    private static final int MAX_RECEIPT_BYTES = 4 << 20;

    private final Console console;

    private record Result(
            boolean valid,
            String moveId,
            String sourceJurisdiction,
            @Nullable String destinationJurisdiction,
            List<ReceiptJson.HolderJson> holders) {}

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
                description = "Without --ca: a cluster directory that holds the certificate. [DOMICILE_DIR]")
        @Nullable
        Path root;

        Path getCertificateFile(String jurisdiction) {
            if (caFile != null) {
                return caFile;
            }
            if (root == null) {
                throw CommandException.createInvalidArgument(
                        "name the authority to trust, with --ca FILE or --dir DIR");
            }
            ClusterDirectory directory = ClusterDirectory.open(root);
            if (directory.topology().findJurisdiction(jurisdiction).isEmpty()) {
                throw new CommandException(INVALID_RECEIPT, "source_jurisdiction is not a jurisdiction of the cluster");
            }
            return directory.getAuthorityCertificateFile(jurisdiction);
        }
    }

    public ReceiptCommand(Console console) {
        this.console = console;
    }

    @Command(name = "verify", description = "Verify the signatures of a receipt, and that it lacks no holder.")
    void verifyReceipt(
            @Parameters(paramLabel = "FILE", description = "A receipt, or a move's JSON that holds one; - for stdin.")
                    Path file,
            @Mixin AuthorityOptions authority)
            throws IOException {
        ReceiptJson receipt;
        try {
            receipt = Receipts.parseJson(extractReceipt(console.readInput(file, MAX_RECEIPT_BYTES)));
            Receipts.verifyReceipt(
                    receipt, Credentials.readCertificates(authority.getCertificateFile(receipt.sourceJurisdiction())));
        } catch (InvalidReceiptException e) {
            throw new CommandException(INVALID_RECEIPT, String.valueOf(e.getMessage()), e);
        }
        Table table = new Table("NODE", "DISK", "ERASED AT");
        for (ReceiptJson.HolderJson holder : receipt.holders()) {
            table.addRow(holder.node(), holder.diskId(), Objects.toString(holder.erasedAt(), "retired by an operator"));
        }
        console.printResult(
                new Result(
                        true,
                        receipt.moveId(),
                        receipt.sourceJurisdiction(),
                        receipt.destinationJurisdiction(),
                        receipt.holders()),
                () -> "The receipt is valid: move %s left no copy in %s.\n\n%s"
                        .formatted(receipt.moveId(), receipt.sourceJurisdiction(), table));
    }

    private static byte[] extractReceipt(byte[] document) throws IOException {
        ObjectMapper mapper = Json.createMapper();
        JsonNode root;
        try {
            root = mapper.readTree(document);
        } catch (JsonProcessingException e) {
            throw new CommandException(INVALID_RECEIPT, "the file is not JSON: " + e.getOriginalMessage(), e);
        }
        if (root.hasNonNull("receipt")) {
            return mapper.writeValueAsBytes(root.get("receipt"));
        }
        if (root.has("state")) {
            throw new CommandException(INVALID_RECEIPT, "the move has no receipt; it gets one in state done");
        }
        return document;
    }
}
