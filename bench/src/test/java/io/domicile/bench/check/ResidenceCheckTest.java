package io.domicile.bench.check;

import static io.domicile.bench.check.CustomerFixture.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.check.Violation.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The customer starts in jurisdiction 0. */
class ResidenceCheckTest {
    private final Customer customer = CustomerFixture.createCustomer(0);
    private final Residence residence = customer.getResidence();

    @TempDir
    Path directory;

    @Test
    void rejectsAnswerFromAbroadAndRefusalAtHome() {
        long mask = residence.getServingMask();
        assertThat(residence.checkServed(mask, 0)).isNull();
        assertThat(residence.checkRefused(mask, 1)).isNull();
        assertViolation(residence.checkServed(mask, 1), Kind.WRONG_JURISDICTION);
        assertViolation(residence.checkRefused(mask, 0), Kind.WRONG_JURISDICTION);
    }

    @Test
    void rejectsAnswerFromSourceAfterDestinationHasAnswered() {
        residence.beginMove(1, 2);
        long concurrentMask = residence.getServingMask();
        assertViolation(residence.checkServed(concurrentMask, 2), Kind.WRONG_JURISDICTION);
        assertThat(residence.checkServed(concurrentMask, 1)).isNull();
        assertThat(residence.checkServed(concurrentMask, 0)).isNull();
        assertThat(residence.getHome()).isEqualTo(2);
        assertViolation(residence.checkServed(residence.getServingMask(), 0), Kind.WRONG_JURISDICTION);
    }

    @Test
    void attributesRequestToChangesThatOverlapIt() {
        int stampBefore = residence.getChangeStamp();
        assertThat(residence.hasChangedSince(stampBefore)).isFalse();
        residence.beginChange(true);
        int stampDuring = residence.getChangeStamp();
        residence.endChange();
        int stampAfter = residence.getChangeStamp();
        assertThat(residence.hasMovedSince(stampBefore)).isTrue();
        assertThat(residence.hasMovedSince(stampDuring)).isTrue();
        assertThat(residence.hasChangedSince(stampAfter)).isFalse();
        residence.beginChange(false);
        assertThat(residence.hasChangedSince(stampAfter)).isTrue();
        assertThat(residence.hasMovedSince(stampAfter)).isFalse();
    }

    @Test
    void findsMarkerInSourceOnlyAfterDoneAndInThirdJurisdictionAlways() throws IOException {
        Files.write(Files.createDirectory(directory.resolve("data")).resolve("segment"), customer.createLedgerValue(0));
        residence.beginMove(1, 0);
        residence.commitMove();
        assertThat(countViolations(0)).isZero();
        assertThat(countViolations(2)).isOne();
        residence.finishMove();
        assertThat(countViolations(0)).isOne();
        assertThat(countViolations(1)).isZero();
    }

    @Test
    void findsMarkerAtEveryOffsetAcrossBufferBoundary() throws IOException {
        byte[] marker = CustomerFixture.CONTENTS.createMarker(0).getBytes(StandardCharsets.US_ASCII);
        for (int overlap = 0; overlap <= marker.length; overlap++) {
            byte[] file = new byte[MarkerSearch.BUFFER_BYTES + overlap];
            System.arraycopy(marker, 0, file, file.length - marker.length, marker.length);
            Files.write(directory.resolve("log"), file);
            assertThat(countViolations(1)).isOne();
        }
    }

    @Test
    void ignoresMarkersOfAnotherRun() throws IOException {
        Files.writeString(directory.resolve("log"), new ContentGenerator(8).createMarker(0));
        assertThat(countViolations(1)).isZero();
    }

    private long countViolations(int jurisdiction) throws IOException {
        ViolationLog violations = new ViolationLog();
        new MarkerSearch(CustomerFixture.CONTENTS, List.of(customer), jurisdiction, violations)
                .searchDirectory(directory);
        return violations.getTotalCount();
    }
}
