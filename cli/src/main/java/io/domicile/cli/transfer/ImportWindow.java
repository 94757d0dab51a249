package io.domicile.cli.transfer;

import static io.domicile.cli.console.CommandException.requireArgument;

import com.google.protobuf.ByteString;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Hashes;
import io.domicile.protocol.Limits;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.OperationJson;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive input lines, parsed and grouped into transactions. Among a customer's consecutive batches with one
 * {@link Target}, a key occurs once, with the value of its last line, so those without idempotency keys may be written in any order. The next
 * target's batches must follow them, because each target is accepted or rejected by itself.
 *
 * @param lineCount the input position after the window
 * @param inputChecksum the input's checksum at that position
 */
record ImportWindow(List<Batch> batches, List<Rejection> rejections, long lineCount, long inputChecksum) {
    /** A value of the largest size fits even if every byte is a six-character escape. */
    static final int MAX_LINE_BYTES = 7 * Limits.MAX_VALUE_BYTES;

    private static final Pattern ELEMENT_SEPARATOR = Pattern.compile("}\\s*,\\s*\\{");

    // These limits must not depend on the heap: a repeated import finds its receipts only if it forms the same batches.
    private static final int MAX_WINDOW_LINES = 32_768;
    private static final int MAX_WINDOW_BYTES = 16 << 20;
    private static final int BATCH_BYTES = 512 << 10;

    /**
     * The customer of a line, and its fields {@code home} and {@code pinned}.
     *
     * @param hasIdempotencyKeys makes the keys precede the records of later lines, and their refusal reject no line without keys
     */
    record Target(String customerId, @Nullable String home, boolean pinned, boolean hasIdempotencyKeys) {}

    /** An element of the field {@code idempotency_keys} or {@code single_customer_keys}, or of their base64 forms. */
    record IdempotencyKey(Contents bytes, boolean isSingleCustomer) {}

    /**
     * One transaction.
     *
     * @param puts empty if the lines only create the customer
     * @param lineNumbers includes the lines that the puts override; the last is the highest
     * @param lineNumbersByKey the part of {@code lineNumbers} that has each key; it may have other keys too
     * @param versions of the records with this target in the window; a line without one counts as 0
     * @param idempotencyKeys those of {@code lineNumbers} and of lines that a later batch overrides; they precede the transaction
     * @param digests field {@code digest} of the lines with this target in the window
     * @param hasMoreKeys a later batch has idempotency keys of the customer
     * @param inputChecksum that of the window
     */
    record Batch(
            Target target,
            List<Put> puts,
            List<Long> lineNumbers,
            Map<String, List<Long>> lineNumbersByKey,
            LongSummaryStatistics versions,
            List<IdempotencyKey> idempotencyKeys,
            Set<String> digests,
            boolean hasMoreKeys,
            long inputChecksum) {
        /** Returns whether a customer that this batch creates lacks idempotency keys of the input. */
        boolean awaitsKeys() {
            return hasMoreKeys || !idempotencyKeys.isEmpty();
        }

        private Batch copyWithMoreKeys() {
            return new Batch(
                    target,
                    puts,
                    lineNumbers,
                    lineNumbersByKey,
                    versions,
                    idempotencyKeys,
                    digests,
                    true,
                    inputChecksum);
        }

        /** Returns an empty batch of the same target and window. */
        private Batch createSuccessor() {
            return new Batch(
                    target,
                    new ArrayList<>(),
                    new ArrayList<>(),
                    lineNumbersByKey,
                    versions,
                    new ArrayList<>(),
                    digests,
                    hasMoreKeys,
                    inputChecksum);
        }

        long countBytes() {
            return puts.stream()
                    .mapToLong(put -> put.toOperation().getEncodedBytes())
                    .sum();
        }

        /** Returns a hash of the records and their line numbers, without which a later line could not restore an earlier value. */
        String computeFingerprint() {
            MessageDigest hash = Hashes.createSha256();
            ByteBuffer header = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
            for (Put put : puts) {
                byte[] key = put.key().getBytes(StandardCharsets.UTF_8);
                Instant deadline = put.deadline();
                hash.update(header.clear()
                        .putLong(lineNumbersByKey
                                .getOrDefault(put.key(), lineNumbers)
                                .getLast())
                        .putLong(deadline == null ? 0 : deadline.toEpochMilli())
                        .putInt(key.length)
                        .putInt(put.value().size())
                        .flip());
                hash.update(key);
                hash.update(put.value().toByteString().asReadOnlyByteBuffer());
            }
            return Base64.getUrlEncoder().withoutPadding().encodeToString(hash.digest());
        }
    }

    private sealed interface ParsedLine {}

    /** A valid line. Its put is null if it only creates the customer. */
    private record Entry(
            Target target,
            long lineNumber,
            @Nullable Put put,
            long version,
            List<IdempotencyKey> idempotencyKeys,
            boolean hasMoreKeys,
            @Nullable String digest)
            implements ParsedLine {
        @Nullable
        String getKey() {
            return put == null ? null : put.key();
        }
    }

    /** A line with only a bracket of a JSON array. */
    private record Bracket() implements ParsedLine {}

    private record BadLine(Rejection rejection) implements ParsedLine {}

    /** Reads the next window. At the end of the input, it has no batch and no rejection. */
    static ImportWindow read(LineReader input) throws IOException {
        List<List<Entry>> groups = new ArrayList<>();
        Map<String, List<Entry>> lastGroupsByCustomer = new HashMap<>();
        List<Rejection> rejections = new ArrayList<>();
        // On one thread, parsing is slower than the cluster writes.
        for (ParsedLine line :
                readLines(input).parallelStream().map(ImportWindow::parseLine).toList()) {
            switch (line) {
                case Bracket _ -> {}
                case BadLine bad -> rejections.add(bad.rejection());
                case Entry entry -> {
                    Target target = entry.target();
                    List<Entry> group = lastGroupsByCustomer.get(target.customerId());
                    if (group == null || !group.getFirst().target().equals(target)) {
                        group = new ArrayList<>();
                        groups.add(group);
                        lastGroupsByCustomer.put(target.customerId(), group);
                    }
                    group.add(entry);
                }
            }
        }
        List<Batch> batches = new ArrayList<>();
        groups.forEach(group -> addBatches(group.getFirst().target(), group, input.getChecksum(), batches));
        markBatchesBeforeKeys(batches);
        return new ImportWindow(batches, rejections, input.getLineCount(), input.getChecksum());
    }

    /** A file that no export has written can have keys in any line, without field {@code more_keys}. */
    private static void markBatchesBeforeKeys(List<Batch> batches) {
        Set<String> customersWithLaterKeys = new HashSet<>();
        for (int index = batches.size() - 1; index >= 0; index--) {
            Batch batch = batches.get(index);
            if (customersWithLaterKeys.contains(batch.target().customerId())) {
                batches.set(index, batch.copyWithMoreKeys());
            } else if (!batch.idempotencyKeys().isEmpty()) {
                customersWithLaterKeys.add(batch.target().customerId());
            }
        }
    }

    ImportWindow copyWithoutBatches() {
        return new ImportWindow(List.of(), rejections, lineCount, inputChecksum);
    }

    boolean isEmpty() {
        return batches.isEmpty() && rejections.isEmpty();
    }

    private static List<LineReader.Line> readLines(LineReader input) throws IOException {
        List<LineReader.Line> lines = new ArrayList<>();
        long byteCount = 0;
        while (lines.size() < MAX_WINDOW_LINES && byteCount < MAX_WINDOW_BYTES) {
            LineReader.Line line = input.readLine();
            if (line == null) {
                break;
            }
            lines.add(line);
            byteCount += line.bytes() == null ? 0 : line.bytes().length;
        }
        return lines;
    }

    private static ParsedLine parseLine(LineReader.Line line) {
        try {
            return parseEntry(line);
        } catch (CommandException | DomicileException | IllegalArgumentException e) {
            return new BadLine(new Rejection(line.number(), Problems.create(e)));
        }
    }

    private static ParsedLine parseEntry(LineReader.Line line) {
        byte[] bytes = line.bytes();
        if (bytes == null) {
            throw new CommandException(CommandException.TOO_LARGE, "the line exceeds " + MAX_LINE_BYTES + " bytes");
        }
        byte[] element = trimArraySyntax(bytes);
        if (element.length == 0) {
            return new Bracket();
        }
        RecordLine fields = parseFields(element, bytes);
        List<IdempotencyKey> idempotencyKeys = new ArrayList<>();
        addIdempotencyKeys("idempotency_keys", fields.idempotencyKeys(), idempotencyKeys);
        addIdempotencyKeys("idempotency_keys_base64", fields.idempotencyKeysBase64(), idempotencyKeys);
        addIdempotencyKeys("single_customer_keys", fields.singleCustomerKeys(), idempotencyKeys);
        addIdempotencyKeys("single_customer_keys_base64", fields.singleCustomerKeysBase64(), idempotencyKeys);
        Target target = new Target(
                fields.customer(), fields.home(), Boolean.TRUE.equals(fields.pinned()), !idempotencyKeys.isEmpty());
        requireArgument(!target.pinned() || target.home() != null, "field 'pinned' needs field 'home'");
        boolean hasMoreKeys = Boolean.TRUE.equals(fields.moreKeys());
        String key = fields.key();
        if (key == null) {
            requireArgument(fields.value() == null && fields.valueBase64() == null, "field 'key' is missing or null");
            return new Entry(target, line.number(), null, 0, idempotencyKeys, hasMoreKeys, fields.digest());
        }
        // One bad operation would fail the other lines of its transaction, so the limits are checked here.
        requireArgument(!key.isEmpty(), "field 'key' is empty");
        requireSize("key", Contents.ofUtf8(key), Limits.MAX_KEY_BYTES);
        Contents value = decodeValue(fields);
        requireSize("value", value, Limits.MAX_VALUE_BYTES);
        String expiresAt = fields.expiresAt();
        Put put = new Put(key, value, expiresAt == null ? null : OperationJson.parseDeadline(expiresAt));
        // It validates the deadline.
        var _ = put.toOperation();
        return new Entry(
                target,
                line.number(),
                put,
                Objects.requireNonNullElse(fields.version(), 0L),
                idempotencyKeys,
                hasMoreKeys,
                fields.digest());
    }

    /** {@code fieldName} determines the encoding of {@code elements}, and the kind of their keys. */
    private static void addIdempotencyKeys(
            String fieldName, @Nullable List<String> elements, List<IdempotencyKey> keys) {
        for (String element : Objects.requireNonNullElse(elements, List.<String>of())) {
            String text = Objects.requireNonNullElse(element, "");
            Contents key = fieldName.endsWith("_base64") ? decodeBase64(fieldName, text) : Contents.ofUtf8(text);
            requireArgument(key.size() > 0, "field '" + fieldName + "' has an empty or null element");
            requireSize("idempotency key", key, Limits.MAX_IDEMPOTENCY_KEY_BYTES);
            keys.add(new IdempotencyKey(key, fieldName.startsWith("single_customer_keys")));
        }
    }

    /** Database shells print a JSON array with one element per line. */
    private static byte[] trimArraySyntax(byte[] line) {
        int start = 0;
        int end = line.length;
        while (LineReader.isWhitespace(line[start])) {
            start++;
        }
        while (LineReader.isWhitespace(line[end - 1])) {
            end--;
        }
        start += line[start] == '[' ? 1 : 0;
        end -= line[end - 1] == ',' || line[end - 1] == ']' ? 1 : 0;
        return end - start == line.length ? line : Arrays.copyOfRange(line, start, end);
    }

    private static RecordLine parseFields(byte[] element, byte[] line) {
        try {
            return StrictJson.parse(element, RecordLine.class);
        } catch (InvalidJsonException e) {
            String text = new String(element, StandardCharsets.ISO_8859_1).strip();
            requireArgument(
                    text.startsWith("{")
                            && !text.equals("{")
                            && (line[0] != '['
                                    || !ELEMENT_SEPARATOR.matcher(text).find()),
                    "the line is not exactly one JSON object; 'import' reads JSON Lines, not CSV, indented JSON or a"
                            + " JSON array on one line");
            requireArgument(ByteString.copyFrom(element).isValidUtf8(), LineReader.ENCODING_ADVICE);
            throw e;
        }
    }

    private static Contents decodeValue(RecordLine fields) {
        if (fields.value() != null && fields.valueBase64() == null) {
            return Contents.ofUtf8(fields.value());
        }
        if (fields.value() != null || fields.valueBase64() == null) {
            throw CommandException.createInvalidArgument("a record needs exactly one of 'value' and 'value_base64'");
        }
        return decodeBase64("value_base64", fields.valueBase64());
    }

    private static Contents decodeBase64(String fieldName, String text) {
        try {
            // PostgreSQL and MySQL break base64 into lines. The MIME decoder would skip every other character too.
            return Contents.copyOf(
                    Base64.getDecoder().decode(text.replace("\n", "").replace("\r", "")));
        } catch (IllegalArgumentException quotesContents) {
            throw CommandException.createInvalidArgument("field '" + fieldName + "' is not valid base64");
        }
    }

    private static void requireSize(String name, Contents contents, int maxBytes) {
        if (contents.size() > maxBytes) {
            throw new CommandException(
                    CommandException.TOO_LARGE,
                    "the %s has %d bytes; the limit is %d".formatted(name, contents.size(), maxBytes));
        }
    }

    private static void addBatches(Target target, List<Entry> entries, long inputChecksum, List<Batch> batches) {
        Map<String, List<Long>> lineNumbersByKey = new HashMap<>();
        LongSummaryStatistics versions = entries.stream()
                .filter(entry -> entry.getKey() != null)
                .mapToLong(Entry::version)
                .summaryStatistics();
        Set<String> digests =
                entries.stream().map(Entry::digest).filter(Objects::nonNull).collect(Collectors.toSet());
        Batch batch = new Batch(
                target,
                new ArrayList<>(),
                new ArrayList<>(),
                lineNumbersByKey,
                versions,
                new ArrayList<>(),
                digests,
                entries.getLast().hasMoreKeys(),
                inputChecksum);
        batches.add(batch);
        long byteCount = 0;
        // By the number of the overriding line. Its batch reports the overridden ones too.
        Map<Long, List<IdempotencyKey>> overriddenLineKeys = new HashMap<>();
        for (Entry entry : entries) {
            if (entry.getKey() != null) {
                lineNumbersByKey
                        .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                        .add(entry.lineNumber());
            }
        }
        for (Entry entry : entries) {
            List<Long> lineNumbers = lineNumbersByKey.getOrDefault(entry.getKey(), List.of(entry.lineNumber()));
            if (lineNumbers.getLast() != entry.lineNumber()) {
                overriddenLineKeys
                        .computeIfAbsent(lineNumbers.getLast(), _ -> new ArrayList<>())
                        .addAll(entry.idempotencyKeys());
                // The keys must also precede the records of the lines in between.
                batch.idempotencyKeys().addAll(entry.idempotencyKeys());
                continue;
            }
            if (batch.puts().size() == Limits.MAX_OPERATIONS || byteCount >= BATCH_BYTES) {
                batch = batch.createSuccessor();
                batches.add(batch);
                byteCount = 0;
            }
            if (entry.put() != null) {
                batch.puts().add(entry.put());
                byteCount += entry.put().value().size();
            }
            batch.idempotencyKeys().addAll(overriddenLineKeys.getOrDefault(entry.lineNumber(), List.of()));
            batch.idempotencyKeys().addAll(entry.idempotencyKeys());
            batch.lineNumbers().addAll(lineNumbers);
        }
    }
}
