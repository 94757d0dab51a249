package io.domicile.cli.operator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Console;
import io.domicile.client.Move;
import io.domicile.protocol.Json;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.InvalidReceiptException;
import io.domicile.server.pki.MoveJson;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files that hold a receipt: its JSON, the JSON of its move, or the bytes that the Java client returns. */
public final class ReceiptFiles {
    static final String INVALID_RECEIPT = "invalid_receipt";

    private static final int MAX_FILE_BYTES = 4 << 20;
    private static final List<String> FIELDS_UNSIGNED_IN_VERSION_1 =
            List.of("destination_home", "started_at", "finished_at");
    private static final ObjectMapper MAPPER = Json.createMapper();

    /** {@code unsignedFields} names the fields of a move's JSON that its version 1 receipt does not cover. */
    public record VerifiedReceipt(ReceiptJson receipt, List<String> unsignedFields) {}

    private ReceiptFiles() {}

    /**
     * Reads and verifies {@code file}, or standard input for {@code -}. It fails with {@code invalid_receipt}.
     *
     * @param authorities returns the trusted authorities for a source jurisdiction
     */
    public static VerifiedReceipt readVerifiedReceipt(
            Console console, Path file, Function<String, List<X509Certificate>> authorities) throws IOException {
        byte[] document = console.readInput(file, MAX_FILE_BYTES);
        try {
            Optional<Signed> binary = parseBinary(document);
            MoveJson move = binary.isPresent() ? null : parseMove(document);
            ReceiptJson receipt = move != null
                    ? Objects.requireNonNull(move.receipt())
                    : binary.map(Receipts::convertToJson).orElseGet(() -> Receipts.parseJson(document));
            Receipts.verifyReceipt(receipt, authorities.apply(receipt.sourceJurisdiction()));
            return new VerifiedReceipt(receipt, move == null ? List.of() : verifyMove(move, receipt));
        } catch (InvalidReceiptException e) {
            throw new CommandException(INVALID_RECEIPT, String.valueOf(e.getMessage()), e);
        }
    }

    /** Replaces only an empty file, or an earlier copy of the same move's receipt. */
    static void writeReceipt(Path file, ReceiptJson receipt) throws IOException {
        if (Files.isRegularFile(file) && Files.size(file) > 0) {
            CommandException.requireArgument(
                    Files.size(file) <= MAX_FILE_BYTES
                            && Files.readString(file, StandardCharsets.ISO_8859_1)
                                    .contains('"' + receipt.moveId() + '"'),
                    file + " exists and is not the receipt of this move, so it is not overwritten");
        }
        CommandFiles.writeJson(file, receipt);
    }

    private static Optional<Signed> parseBinary(byte[] document) {
        try {
            return Optional.of(Signed.parseFrom(document))
                    .filter(signed -> !signed.getCertificate().isEmpty()
                            && signed.getUnknownFields().isEmpty());
        } catch (InvalidProtocolBufferException notBinary) {
            return Optional.empty();
        }
    }

    /** Returns a move that has a receipt, or null if {@code document} is other JSON. */
    private static @Nullable MoveJson parseMove(byte[] document) throws IOException {
        try {
            JsonNode root = MAPPER.readTree(document);
            if (root.hasNonNull("receipt")) {
                return StrictJson.parse(document, MoveJson.class);
            }
            if (root.has("state")) {
                throw new CommandException(INVALID_RECEIPT, "the move has no receipt; it gets one in state done");
            }
            return null;
        } catch (JsonProcessingException e) {
            throw new CommandException(
                    INVALID_RECEIPT, "the file is not JSON or a binary receipt: " + e.getOriginalMessage(), e);
        } catch (InvalidJsonException e) {
            throw new CommandException(INVALID_RECEIPT, "the move is malformed: " + e.getMessage(), e);
        }
    }

    /** Compares each field of {@code move} with the verified receipt, and returns those that it does not cover. */
    private static List<String> verifyMove(MoveJson move, ReceiptJson receipt) {
        boolean isVersion1 = receipt.formatVersion() == 1;
        boolean signsHome = !isVersion1 || receipt.destinationJurisdiction() == null;
        JsonNode expected = MAPPER.valueToTree(new MoveJson(
                receipt.moveId(),
                Move.State.DONE.getStateName(),
                receipt.destinationJurisdiction(),
                signsHome ? receipt.destinationHome() : move.destinationHome(),
                List.of(),
                isVersion1 ? move.startedAt() : receipt.startedAt(),
                isVersion1 ? move.finishedAt() : receipt.finishedAt(),
                receipt));
        JsonNode actual = MAPPER.valueToTree(move);
        for (var field : expected.properties()) {
            if (!field.getValue().equals(actual.get(field.getKey()))) {
                throw new CommandException(
                        INVALID_RECEIPT,
                        "field %s of the move is %s, but the signed receipt gives %s"
                                .formatted(field.getKey(), actual.get(field.getKey()), field.getValue()));
            }
        }
        return FIELDS_UNSIGNED_IN_VERSION_1.stream()
                .filter(field -> isVersion1 && actual.hasNonNull(field))
                .toList();
    }
}
