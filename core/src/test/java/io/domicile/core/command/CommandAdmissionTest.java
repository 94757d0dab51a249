package io.domicile.core.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.AdmissionContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.ReadCustomerChanges;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.SharedTime;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionPart;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the decision for every command in every listed state with {@code admission.txt}. */
class CommandAdmissionTest {
    /** The properties that a state combines. Without any, the customer is an idle resident. */
    enum Property {
        IDLE,
        SEARCH,
        ROLLED_BACK,
        PREPARED,
        UNUSED_ID,
        LOST,
        ERASED,
        FROZEN,
        DAMAGED,
        RECORDS_LOST,
        PARTIAL_TRANSACTION,
        UNFINISHED_RESTORE,
        PENDING_INTENT,
        APPLIED_INTENT,
        OPEN_DECISION,
        OVERDUE_WRITE,
        VERSION_LIMIT
    }

    record Customer(Set<Property> properties) implements AdmissionContext {
        @Override
        public Placement getPlacement() {
            Placement.Builder placement =
                    Placement.newBuilder().setLost(has(Property.LOST)).setErased(has(Property.ERASED));
            if (has(Property.PREPARED)) {
                placement.setResidence(Residence.RESIDENCE_PREPARED);
            } else if (has(Property.FROZEN)) {
                placement.setResidence(Residence.RESIDENCE_FROZEN);
            } else if (hasHeader() && !placement.getLost() && !placement.getErased()) {
                placement.setResidence(Residence.RESIDENCE_RESIDENT);
            }
            if (has(Property.ROLLED_BACK)) {
                placement.setIntactSequence(1);
            }
            if (has(Property.PARTIAL_TRANSACTION)) {
                placement.addQuarantineReasons(QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION);
            }
            if (has(Property.UNFINISHED_RESTORE)) {
                placement.addQuarantineReasons(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE);
            }
            return placement.build();
        }

        @Override
        public boolean hasHeader() {
            return !has(Property.UNUSED_ID);
        }

        @Override
        public boolean hasDamagedRecords() {
            return has(Property.DAMAGED) || hasLostRecords();
        }

        @Override
        public boolean hasLostRecords() {
            return has(Property.RECORDS_LOST);
        }

        @Override
        public boolean hasResumableRestore() {
            return has(Property.UNFINISHED_RESTORE) && !has(Property.PARTIAL_TRANSACTION);
        }

        @Override
        public boolean isLockedForReads() {
            return has(Property.APPLIED_INTENT);
        }

        @Override
        public boolean isLockedForWrites() {
            return has(Property.PENDING_INTENT) || isLockedForReads();
        }

        @Override
        public boolean hasOverdueWrite() {
            return has(Property.OVERDUE_WRITE);
        }

        @Override
        public boolean isAtVersionLimit() {
            return has(Property.VERSION_LIMIT);
        }

        @Override
        public boolean tryDrainTransactions() {
            return !isLockedForWrites() && !has(Property.OPEN_DECISION);
        }

        boolean has(Property property) {
            return properties.contains(property);
        }
    }

    static final Map<String, RequestView> REQUESTS_BY_NAME = createRequests();

    @Test
    void matchesTable() throws IOException {
        String table;
        try (InputStream input = Objects.requireNonNull(getClass().getResourceAsStream("admission.txt"))) {
            table = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        List<String> expectedLines =
                table.lines().filter(line -> !line.startsWith("#")).toList();
        Stream<String> states = expectedLines.stream().filter(line -> !line.startsWith(" "));
        assertThat(states.flatMap(state -> describeState(state).stream())).containsExactlyElementsOf(expectedLines);
        for (Blocker blocker : Blocker.values()) {
            assertThat(table).contains("\n  " + blocker + ":");
        }
    }

    @Test
    void hasRequestForEveryRow() {
        assertThat(REQUESTS_BY_NAME.values().stream().map(CommandSpec::classifyRequest))
                .contains(CommandSpec.values());
    }

    /** Returns {@code state}, and one line for each decision that keeps some requests from running. */
    static List<String> describeState(String state) {
        Customer customer = new Customer(Stream.of(state.split(" "))
                .map(Property::valueOf)
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(Property.class))));
        Map<String, List<String>> namesByDecision = new LinkedHashMap<>();
        REQUESTS_BY_NAME.forEach((name, request) -> {
            String decision = findDecision(request, customer);
            if (decision != null) {
                namesByDecision
                        .computeIfAbsent(decision, _ -> new ArrayList<>())
                        .add(name);
            }
        });
        List<String> lines = new ArrayList<>(List.of(state));
        namesByDecision.forEach((decision, names) -> lines.add("  " + decision + ": " + String.join(" ", names)));
        return lines;
    }

    /** Like the router, it first checks the damage. */
    static @Nullable String findDecision(RequestView request, Customer customer) {
        CommandSpec spec = CommandSpec.classifyRequest(request);
        if (customer.hasDamagedRecords() && spec.needsIntactRecords(customer.hasLostRecords())) {
            return "NEEDS_INTACT_RECORDS";
        }
        Blocker blocker = CommandAdmission.findBlocker(spec, request, customer, customer.has(Property.SEARCH));
        return blocker == null ? null : blocker.name();
    }

    private static Map<String, RequestView> createRequests() {
        Map<String, Request.Builder> requests = new LinkedHashMap<>();
        Empty empty = Empty.getDefaultInstance();
        CreateCustomer creation = CreateCustomer.getDefaultInstance();
        requests.put("read", createTransaction(OperationType.OPERATION_TYPE_GET));
        requests.put("write", createTransaction(OperationType.OPERATION_TYPE_PUT));
        requests.put(
                "part",
                createTransaction(OperationType.OPERATION_TYPE_GET).setPart(TransactionPart.getDefaultInstance()));
        requests.put(
                "catalog_write",
                createTransaction(OperationType.OPERATION_TYPE_PUT)
                        .setDigestHigh(Digest.MAX.high())
                        .setDigestLow(Digest.MAX.low()));
        requests.put("scan", Request.newBuilder().setScan(Scan.newBuilder()));
        requests.put("scan_gap", Request.newBuilder().setScan(Scan.newBuilder().setAllowsGap(true)));
        requests.put(
                "scan_restore", Request.newBuilder().setScan(Scan.newBuilder().setReadsUnfinishedRestore(true)));
        requests.put("changes", Request.newBuilder().setReadCustomerChanges(ReadCustomerChanges.newBuilder()));
        requests.put("list_holds", Request.newBuilder().setListHolds(empty));
        requests.put("locate", Request.newBuilder().setLocate(empty));
        requests.put("probe", Request.newBuilder().setProbe(empty));
        requests.put("create", Request.newBuilder().setCreateCustomer(creation));
        requests.put(
                "create_without_key",
                Request.newBuilder()
                        .setCreateCustomer(creation)
                        .setIdempotencyKeyDigest(ByteString.copyFromUtf8("digest")));
        requests.put("rehome", Request.newBuilder().setRehome(Rehome.newBuilder()));
        requests.put(
                "move", Request.newBuilder().setStartMove(StartMove.newBuilder().setDestinationJurisdiction("us")));
        requests.put(
                "purge",
                Request.newBuilder()
                        .setStartMove(StartMove.newBuilder()
                                .setDestinationJurisdiction("eu")
                                .setPurge(true)));
        requests.put("erase", Request.newBuilder().setStartMove(StartMove.newBuilder()));
        requests.put("put_hold", Request.newBuilder().setPutHold(LegalHold.newBuilder()));
        requests.put("remove_hold", Request.newBuilder().setRemoveHold(LegalHold.newBuilder()));
        requests.put("import_keys", Request.newBuilder().setImportKeys(ImportKeys.newBuilder()));
        requests.put("release", Request.newBuilder().setReleaseCustomer(empty));
        requests.put("prepare_restore", Request.newBuilder().setPrepareRestore(PrepareRestore.newBuilder()));
        requests.put("restore", Request.newBuilder().setRestoreRecords(RestoreRecords.newBuilder()));
        requests.put(
                "restore_next",
                Request.newBuilder()
                        .setRestoreRecords(RestoreRecords.newBuilder().setPreviousEpoch(2)));
        requests.put("get_move", Request.newBuilder().setGetMove(MoveReference.newBuilder()));
        requests.put("abort_move", Request.newBuilder().setAbortMove(MoveReference.newBuilder()));
        requests.put(
                "scan_duplicate", Request.newBuilder().setScan(Scan.newBuilder().setReadsDuplicate(true)));
        requests.put("erase_duplicate", Request.newBuilder().setEraseDuplicate(empty));
        requests.put("control", Request.newBuilder().setTransactionControl(TransactionControl.newBuilder()));
        requests.put("audit", Request.newBuilder().setTransactionAudit(TransactionAudit.newBuilder()));
        requests.put("share_time", Request.newBuilder().setShareTime(SharedTime.newBuilder()));
        Map<String, RequestView> views = new LinkedHashMap<>();
        requests.forEach((name, request) -> views.put(name, RequestView.copyOf(request.build())));
        return views;
    }

    private static Request.Builder createTransaction(OperationType type) {
        return Request.newBuilder()
                .setTransaction(Transaction.newBuilder()
                        .addOperations(Operation.newBuilder().setType(type)));
    }
}
