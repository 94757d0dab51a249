package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalStatus;
import io.domicile.cli.local.ProcessState;
import io.domicile.client.Contents;
import io.domicile.client.FeedEvent;
import io.domicile.protocol.Digest;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants a violation of each check of {@code --all-features}, next to the closest legal case. */
class FeatureChecksTest {
    private static final int INDEX = 3;
    private static final String CUSTOMER_ID = "eu:ada";
    private static final Digest DIGEST = new Digest(1, 2);
    private static final Instant DEADLINE = Instant.ofEpochSecond(1_000);

    @TempDir
    private Path root;

    private final RunLog log = new RunLog(_ -> {});
    private final AllowedSets allowedSets = new AllowedSets();
    private final FileChecker fileChecker = new FileChecker(allowedSets, log);
    private final ExpiryChecker expiry = new ExpiryChecker("record", DEADLINE, DEADLINE, log);

    @ParameterizedTest
    @CsvSource({
        "node, PURGED_CONTENTS, '', PURGE",
        "agent, PURGED_CONTENTS, '', PURGE",
        "agent, VALUE, '', FILE_RESIDENCY",
        "agent, VALUE, us, FILE_RESIDENCY"
    })
    void reportsMarkerOnlyAfterDone(String holder, Marker.Field field, String destination, Check expected)
            throws IOException {
        Path directory = root.resolve("node");
        Files.createDirectories(directory);
        fileChecker.addNode(new LocalStatus.Node(
                "node", "eu", "eu-1", ProcessState.DOWN, null, 1, "", "", directory, directory.resolve("data")));
        fileChecker.addAgent(createAgent(null));
        allowedSets.openGrant(INDEX, "eu");
        AllowedSets.Grant grant = allowedSets.openGrant(INDEX, destination);
        plantMarker(holder, field);
        fileChecker.checkJurisdiction("eu");
        assertViolations();

        allowedSets.closeEarlierGrants(grant);
        fileChecker.checkJurisdiction("eu");
        assertViolations(expected);
    }

    @Test
    void reportsResidentThatAgentLacks() throws IOException {
        fileChecker.addAgent(createAgent(null));
        allowedSets.openGrant(INDEX, "eu");
        plantMarker("agent", Marker.Field.VALUE);
        fileChecker.checkJurisdiction("eu");
        fileChecker.checkAgentCopies(INDEX, "eu");
        assertViolations();

        fileChecker.checkAgentCopies(INDEX + 1, "eu");
        assertViolations(Check.BACKUP);
    }

    @Test
    void reportsAbsenceBeforeDeadline() {
        expiry.checkRead(DEADLINE.minusSeconds(1), DEADLINE, false);
        assertViolations();

        expiry.checkRead(DEADLINE.minusSeconds(1), DEADLINE.minusMillis(1), false);
        assertViolations(Check.EARLY_EXPIRY);
    }

    @Test
    void reportsPresenceAfterDeadlineAndClockLag() {
        Instant time = DEADLINE.plus(ExpiryChecker.MAX_CLOCK_LAG);
        expiry.checkRead(time, time.plusSeconds(5), true);
        assertViolations();

        expiry.checkRead(time.plusMillis(1), time.plusSeconds(5), true);
        assertViolations(Check.LATE_EXPIRY);
    }

    @Test
    void reportsPresenceAfterAbsence() {
        expiry.checkRead(DEADLINE, DEADLINE, false);
        expiry.checkRead(DEADLINE, DEADLINE, true);
        assertViolations(Check.LATE_EXPIRY);
    }

    /** An {@code omittedIndex} of -1 omits no event. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 2, 3, 4, 5})
    void reportsEachOmittedFeedEvent(int omittedIndex) {
        Digest departed = new Digest(3, 4);
        List<FeedEvent> events = List.of(
                createSnapshot(departed, "eu:departed", createPut("name", "Bob", 1)),
                createSnapshot(DIGEST, CUSTOMER_ID, createPut("purged", "old", 1), createPut("card", "1234", 1)),
                createSnapshot(DIGEST, CUSTOMER_ID, createPut("name", "Ada", 2), createPut("card", "1234", 1)),
                createChange(new FeedEvent.Mutation(Contents.ofUtf8("card"), Optional.empty(), 3, Optional.empty())),
                createChange(createPut("name", "Ada", 4)),
                new FeedEvent.Departure(departed, 1, 1, Optional.of("us")));
        RecordCopy copy = new RecordCopy();
        for (int index = 0; index < events.size(); index++) {
            if (index != omittedIndex) {
                copy.applyEvent(events.get(index));
            }
        }

        copy.checkEquality(createFinalRecords(), Check.FEED, log);

        assertViolations(omittedIndex < 0 ? new Check[0] : new Check[] {Check.FEED});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{\"customer\": \"eu:ada\"}",
                "{\"customer\": \"eu:ada\", \"key\": \"name\", \"value\": \"Eve\", \"version\": 4}"
            })
    void reportsExportThatDiffers(String wrongExport) throws IOException {
        checkExport("{\"customer\": \"eu:ada\", \"key\": \"name\", \"value_base64\": \"QWRh\", \"version\": 4}");
        assertViolations();

        checkExport(wrongExport);
        assertViolations(Check.BACKUP);
    }

    @Test
    void reportsFailedVerificationAndExitedAgent() throws IOException {
        BackupWorkload.checkVerification(new CommandRunner.Result(0, "{}", ""), log);
        BackupWorkload.checkAgentProcess(createAgent(1L), log);
        assertViolations();

        BackupWorkload.checkVerification(new CommandRunner.Result(1, "{}", "check_failed"), log);
        BackupWorkload.checkAgentProcess(createAgent(null), log);
        assertViolations(Check.BACKUP, Check.PROCESS_EXIT);
    }

    private void checkExport(String text) throws IOException {
        RecordCopy.readExport(Files.writeString(root.resolve("export.jsonl"), text))
                .checkEquality(createFinalRecords(), Check.BACKUP, log);
    }

    private LocalStatus.Backup createAgent(Long pid) throws IOException {
        return new LocalStatus.Backup(
                "agent", "eu", "eu-1", ProcessState.DOWN, pid, Files.createDirectories(root.resolve("agent")));
    }

    private void plantMarker(String holder, Marker.Field field) throws IOException {
        Files.writeString(
                Files.createDirectories(root.resolve(holder).resolve("data")).resolve("segment"),
                new Marker(INDEX, field).getText());
    }

    private void assertViolations(Check... expected) {
        assertThat(log.listViolations()).map(RunLog.Violation::check).containsExactly(expected);
    }

    private static RecordCopy createFinalRecords() {
        RecordCopy records = new RecordCopy();
        records.addCustomer(CUSTOMER_ID);
        records.putRecord(CUSTOMER_ID, Contents.ofUtf8("name"), Contents.ofUtf8("Ada"), 4);
        return records;
    }

    private static FeedEvent createSnapshot(Digest digest, String customerId, FeedEvent.Mutation... mutations) {
        return new FeedEvent.Snapshot(digest, Optional.of(customerId), 1, 1, List.of(mutations), true, true, 1);
    }

    private static FeedEvent createChange(FeedEvent.Mutation mutation) {
        return new FeedEvent.Change(DIGEST, CUSTOMER_ID, mutation.version(), 1, List.of(mutation), Optional.empty());
    }

    private static FeedEvent.Mutation createPut(String key, String value, long version) {
        return new FeedEvent.Mutation(
                Contents.ofUtf8(key), Optional.of(Contents.ofUtf8(value)), version, Optional.empty());
    }
}
