package io.domicile.server.admin;

import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest.History;
import io.domicile.server.json.StrictJson;
import io.domicile.transport.Identity;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Retires disks, and keeps each retirement and recovery as a record of the catalog. Its methods block. Thread-safe. */
final class OperatorHistory {
    private static final String RETIRE_DISK = "retire_disk";
    private static final long RETIRE_TIMEOUT_MILLIS = 30_000;
    private static final long PEER_CONTACT_TIMEOUT_MILLIS = 3_000;

    private final DomicileClient client;
    private final Surveyor surveyor;

    OperatorHistory(DomicileClient client, Surveyor surveyor) {
        this.client = client;
        this.surveyor = surveyor;
    }

    History readHistory(CatalogSession session) {
        return new History(session.retryRequest(session.getCatalog()::readHistory).stream()
                .map(value -> StrictJson.parseAnswer(value.toByteArray(), History.Entry.class))
                .sorted(Comparator.comparing(entry -> Instant.parse(entry.time())))
                .toList());
    }

    History.Entry recordRecovery(CatalogSession session, Identity caller, AdminRequest.RecordRecovery request) {
        // Every node may read the whole history, so it gets one entry per recovery that took place.
        TopologyRules.requireArgument(
                request.incarnation() > 0
                        && surveyor.surveyShards().join().reports().stream()
                                .flatMap(report -> report.status().stream())
                                .anyMatch(status -> status.getRecovery().getIncarnation() == request.incarnation()),
                "incarnation " + request.incarnation() + " is not that of the jurisdiction's last recovery");
        return addEntry(session, caller, "recover", Integer.toString(request.incarnation()), request.result());
    }

    /** The attestation is final once it is recorded, and {@link #resumeRetirements} completes it after an interruption. */
    DiskState retireDisk(CatalogSession session, Identity caller, AdminRequest.RetireDisk request) {
        DiskState retired =
                new DiskState(request.node(), HexFormat.of().toHexDigits(request.diskId()), DiskState.RETIRED);
        Surveyor.Survey survey = surveyor.surveyShards().join();
        requireRetirable(retired, survey);
        waitUntilUnused(retired, survey, () -> surveyor.surveyShards().join());
        addEntry(
                session,
                caller,
                RETIRE_DISK,
                retired.node() + "/" + retired.diskId() + "/final",
                describeAttestation(retired));
        long deadlineMillis = CatalogSession.getNowMillis() + RETIRE_TIMEOUT_MILLIS;
        while (!sendAttestation(survey.topology(), retired)) {
            if (CatalogSession.getNowMillis() >= deadlineMillis) {
                throw new DomicileException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the attestation is recorded, but not every partition has committed it yet; the nodes complete that");
            }
            CatalogSession.pausePolling();
        }
        return retired;
    }

    /** Repeats each recorded attestation that some partition lacks. */
    void resumeRetirements(CatalogSession session) {
        List<Map<String, Object>> attestations = readHistory(session).entries().stream()
                .filter(entry -> entry.action().equals(RETIRE_DISK))
                .map(History.Entry::details)
                .toList();
        if (attestations.isEmpty()) {
            return;
        }
        Surveyor.Survey survey = surveyor.surveyShards().join();
        for (DiskState disk : DiskState.listDisks(survey.topology(), survey.reports())) {
            if (!disk.state().equals(DiskState.RETIRED) && attestations.contains(describeAttestation(disk))) {
                sendAttestation(survey.topology(), disk);
            }
        }
    }

    /** The entries of release 0.2.0 lack {@code final}: it also recorded attestations that the shards then refused. */
    private static Map<String, Object> describeAttestation(DiskState disk) {
        return new TreeMap<>(Map.of("node", disk.node(), "disk_id", disk.diskId(), "final", true));
    }

    /** The peers of a node can still reach it when this node cannot, and they notice its end only after a timeout. */
    static void waitUntilUnused(DiskState disk, Surveyor.Survey firstSurvey, Supplier<Surveyor.Survey> nextSurveys) {
        long deadlineMillis = CatalogSession.getNowMillis() + PEER_CONTACT_TIMEOUT_MILLIS;
        for (Surveyor.Survey survey = firstSurvey; isInUse(disk, survey); survey = nextSurveys.get()) {
            if (CatalogSession.getNowMillis() >= deadlineMillis) {
                throw createInUseRefusal(disk);
            }
            CatalogSession.pausePolling();
        }
    }

    private static boolean isInUse(DiskState disk, Surveyor.Survey survey) {
        int nodeId = MapEdits.requireNode(survey.topology(), disk.node()).id();
        long diskId = HexFormat.fromHexDigitsToLong(disk.diskId());
        return survey.reports().stream()
                .flatMap(report -> report.status().stream())
                .flatMap(status -> status.getHoldersInUseList().stream())
                .anyMatch(holder -> holder.getNodeId() == nodeId && holder.getDiskId() == diskId);
    }

    private static IllegalArgumentException createInUseRefusal(DiskState disk) {
        return new IllegalArgumentException(
                "node %s is running with disk %s, so the disk is not destroyed".formatted(disk.node(), disk.diskId()));
    }

    /** Returns whether every partition has committed it. */
    private boolean sendAttestation(Topology topology, DiskState disk) {
        int nodeId = MapEdits.requireNode(topology, disk.node()).id();
        Surveyor.Survey survey = surveyor.summarizeReports(
                System.currentTimeMillis(),
                client.retireDisk(nodeId, HexFormat.fromHexDigitsToLong(disk.diskId()))
                        .join());
        // Unless every group has a leader, a partition that lacks the attestation may be missing from the reports.
        return survey.getHealth().serving()
                && DiskState.listDisks(survey.topology(), survey.reports())
                        .contains(new DiskState(disk.node(), disk.diskId(), DiskState.RETIRED));
    }

    private History.Entry addEntry(
            CatalogSession session, Identity caller, String action, String subject, Map<String, Object> details) {
        History.Entry entry = new History.Entry(
                client.getJurisdiction(),
                action,
                Instant.now().truncatedTo(ChronoUnit.MILLIS).toString(),
                caller.name(),
                details);
        session.retryRequest(() -> session.getCatalog()
                .addToHistory(action + "/" + subject, ByteString.copyFrom(StrictJson.encode(entry))));
        return entry;
    }

    private static void requireRetirable(DiskState target, Surveyor.Survey survey) {
        if (!survey.getHealth().serving()) {
            throw new DomicileException(
                    ErrorCode.UNAVAILABLE,
                    "jurisdiction " + survey.getHealth().name() + " is not serving; see 'status'");
        }
        DiskState disk = DiskState.listDisks(survey.topology(), survey.reports()).stream()
                .filter(each ->
                        each.node().equals(target.node()) && each.diskId().equals(target.diskId()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "node %s never had disk %s; see 'disk list'".formatted(target.node(), target.diskId())));
        if (disk.state().equals(DiskState.IN_USE)) {
            throw createInUseRefusal(disk);
        }
    }
}
