package io.domicile.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.client.Contents;
import io.domicile.client.FeedEvent;
import io.domicile.protocol.Digest;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The records of one jurisdiction's residents, as scans, the feed or a backup have supplied them. */
final class RecordCopy {
    private record VersionedValue(Contents value, long version) {
        @Override
        public String toString() {
            return value.size() + " bytes of version " + version;
        }
    }

    private final Map<String, Map<Contents, VersionedValue>> recordsByCustomer = new HashMap<>();
    private final Map<Digest, String> customerIdsByDigest = new HashMap<>();

    /** Reads a file of {@code backup export}. */
    static RecordCopy readExport(Path file) throws IOException {
        RecordCopy copy = new RecordCopy();
        try (MappingIterator<JsonNode> lines =
                new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
            for (JsonNode line : lines.readAll()) {
                String customerId = line.required("customer").asText();
                copy.addCustomer(customerId);
                if (line.has("key")) {
                    copy.putRecord(
                            customerId,
                            Contents.ofUtf8(line.required("key").asText()),
                            line.has("value_base64")
                                    ? Contents.copyOf(
                                            line.required("value_base64").binaryValue())
                                    : Contents.ofUtf8(line.required("value").asText()),
                            line.required("version").asLong());
                }
            }
        }
        return copy;
    }

    Set<String> getCustomerIds() {
        return recordsByCustomer.keySet();
    }

    void addCustomer(String customerId) {
        recordsByCustomer.putIfAbsent(customerId, new HashMap<>());
    }

    void putRecord(String customerId, Contents key, Contents value, long version) {
        getRecords(customerId).put(key, new VersionedValue(value, version));
    }

    void applyEvent(FeedEvent event) {
        switch (event) {
            case FeedEvent.Departure departure -> removeCustomer(departure.digest());
            case FeedEvent.Gap _ -> {}
            case FeedEvent.Change change -> applyMutations(change.digest(), change.customerId(), change.mutations());
            case FeedEvent.Snapshot page -> {
                if (page.isFirst()) {
                    removeCustomer(page.digest());
                }
                page.customerId().ifPresent(id -> applyMutations(page.digest(), id, page.mutations()));
            }
        }
    }

    /** Reports each customer and record that differs from {@code expected} as a violation of {@code check}. */
    void checkEquality(RecordCopy expected, Check check, RunLog log) {
        for (String customerId : computeUnion(getCustomerIds(), expected.getCustomerIds())) {
            Map<Contents, VersionedValue> records = recordsByCustomer.get(customerId);
            Map<Contents, VersionedValue> expectedRecords = expected.recordsByCustomer.get(customerId);
            if (records == null || expectedRecords == null) {
                log.reportViolation(
                        check,
                        "the copy " + (records == null ? "lacks the resident " : "has the non-resident ") + customerId);
                continue;
            }
            for (Contents key : computeUnion(records.keySet(), expectedRecords.keySet())) {
                log.incrementCounter(RunLog.toLowerCase(check) + "_records_compared");
                if (!Objects.equals(records.get(key), expectedRecords.get(key))) {
                    log.reportViolation(
                            check,
                            "record %s of %s has %s, expected %s"
                                    .formatted(
                                            key.decodeUtf8(), customerId, records.get(key), expectedRecords.get(key)));
                }
            }
        }
    }

    private void removeCustomer(Digest digest) {
        recordsByCustomer.remove(customerIdsByDigest.remove(digest));
    }

    private void applyMutations(Digest digest, String customerId, Iterable<FeedEvent.Mutation> mutations) {
        customerIdsByDigest.put(digest, customerId);
        addCustomer(customerId);
        for (FeedEvent.Mutation mutation : mutations) {
            mutation.value()
                    .ifPresentOrElse(
                            value -> putRecord(customerId, mutation.key(), value, mutation.version()),
                            () -> getRecords(customerId).remove(mutation.key()));
        }
    }

    private Map<Contents, VersionedValue> getRecords(String customerId) {
        return Objects.requireNonNull(recordsByCustomer.get(customerId));
    }

    private static <T> Set<T> computeUnion(Set<T> first, Set<T> second) {
        Set<T> union = new HashSet<>(first);
        union.addAll(second);
        return union;
    }
}
