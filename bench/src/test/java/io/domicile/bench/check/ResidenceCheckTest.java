package io.domicile.bench.check;

import static io.domicile.bench.check.CustomerFixture.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.check.Violation.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The customer starts in jurisdiction 0. */
class ResidenceCheckTest {
    private static final int SECTOR_BYTES = 512;
    private static final int SECTOR_HEADER_BYTES = 8;
    private static final int SEGMENT_BYTES = 4 << 20;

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
            byte[] file = new byte[MarkerReader.BUFFER_BYTES + overlap];
            System.arraycopy(marker, 0, file, file.length - marker.length, marker.length);
            Files.write(directory.resolve("log"), file);
            assertThat(countViolations(1)).isOne();
            List<Integer> foundIndexes = new ArrayList<>();
            new MarkerReader(CustomerFixture.CONTENTS, 0, (_, index) -> foundIndexes.add(index))
                    .readDirectory(directory);
            assertThat(foundIndexes).containsExactly(0);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SECTOR_BYTES, MarkerReader.BUFFER_BYTES, SEGMENT_BYTES})
    void findsMarkerThatLogSectorHeaderCuts(int cutOffset) throws IOException {
        byte[] marker = CustomerFixture.CONTENTS.createMarker(0).getBytes(StandardCharsets.US_ASCII);
        for (int firstPartBytes : new int[] {1, marker.length - 1}) {
            writeLog(
                    cutOffset,
                    Arrays.copyOf(marker, firstPartBytes),
                    Arrays.copyOfRange(marker, firstPartBytes, marker.length));
            assertThat(countViolations(1)).isOne();
        }
    }

    @Test
    void ignoresMarkerThatLogSectorChecksumCompletes() throws IOException {
        byte[] marker = CustomerFixture.CONTENTS.createMarker(0).getBytes(StandardCharsets.US_ASCII);
        ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
        int filler = 0;
        do {
            writeSectorHeader(sector.putInt(SECTOR_HEADER_BYTES, ++filler), 0, SECTOR_BYTES);
        } while (sector.get(0) != marker[marker.length - 1]);
        writeLog(
                SECTOR_BYTES,
                Arrays.copyOf(marker, marker.length - 1),
                ByteBuffer.allocate(4).putInt(filler).array());
        assertThat(Files.readAllBytes(getSegmentPath(0))).containsSequence(marker);

        assertThat(countViolations(1)).isZero();
    }

    @Test
    void findsMarkerInLogSectorThatIsNotValid() throws IOException {
        Files.writeString(getSegmentPath(0), CustomerFixture.CONTENTS.createMarker(0) + " ".repeat(SECTOR_BYTES));
        assertThat(countViolations(1)).isOne();
    }

    @Test
    void ignoresMarkersOfAnotherRun() throws IOException {
        Files.writeString(directory.resolve("log"), new ContentGenerator(8).createMarker(0));
        assertThat(countViolations(1)).isZero();
    }

    /** Writes two segments in which the sector header at {@code cutOffset} separates the two parts. */
    private void writeLog(int cutOffset, byte[] firstPart, byte[] secondPart) throws IOException {
        ByteBuffer log = ByteBuffer.allocate(SEGMENT_BYTES + SECTOR_BYTES);
        log.put(cutOffset - firstPart.length, firstPart).put(cutOffset + SECTOR_HEADER_BYTES, secondPart);
        writeSectorHeader(log, cutOffset - SECTOR_BYTES, cutOffset - SECTOR_BYTES);
        writeSectorHeader(log, cutOffset, cutOffset);
        Files.write(getSegmentPath(0), Arrays.copyOf(log.array(), SEGMENT_BYTES));
        Files.write(getSegmentPath(SEGMENT_BYTES), Arrays.copyOfRange(log.array(), SEGMENT_BYTES, log.capacity()));
    }

    private static void writeSectorHeader(ByteBuffer buffer, int index, int logOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(
                buffer.putInt(index + Integer.BYTES, 1).array(), index + Integer.BYTES, SECTOR_BYTES - Integer.BYTES);
        buffer.putInt(index, (int) checksum.getValue() ^ logOffset);
    }

    private Path getSegmentPath(int logOffset) {
        return directory.resolve("segment-%016x".formatted(logOffset));
    }

    private long countViolations(int jurisdiction) throws IOException {
        ViolationLog violations = new ViolationLog();
        new MarkerSearch(CustomerFixture.CONTENTS, List.of(customer), jurisdiction, violations)
                .searchDirectory(directory);
        return violations.getTotalCount();
    }
}
